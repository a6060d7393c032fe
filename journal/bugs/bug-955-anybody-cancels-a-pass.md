# Bug 955: a physicist could cancel anybody's pass

**How it showed.** The physicist's token cancelled the admin's production pass, which is final. The log named only an address.

**The mend.** A pass records the identity that began it. Only that identity and admins may control it. A redo's results stand in for the first pass's, and can distrust its worker or switch its build.
So a redo belongs to the first pass's owner, whoever began it, and nobody else may begin one. The passes that every run gets have no owner, and stay with the control scope.

One place in the routes logs each request that changed something or may have, with its sender's identity. A line in each handler had left most of them out.

**Passes of an earlier release** have no owner. At first they stayed open to the process scope, so that nobody was locked out of a running pass. But a cancellation is final, so they are now for admins alone, by the rule of bug 2504.

**The test.** `TestOnlyItsOwnerOrAnAdminChangesAPass` failed before.
