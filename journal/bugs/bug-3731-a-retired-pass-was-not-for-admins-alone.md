# Bug 3731: a pass that the cluster file no longer named was not for admins alone

**Who found it.** An independent test of the clients.

**How it showed.** An issuer's token with `compute.create butterfly.control:/runs` cancelled such a pass.

**Cause.** The route asked for the process scope, and `checkOwner` for control. Only among the static tokens do the two together mean an admin.

**Mend.** `checkOwner` asks for the admin scope for a pass with no owner, unless it is `prompt` or is in the cluster file.

**Test.** `TestATokenGetsNoMoreThroughPassesThanItsScopesGive`.

**Cost.** None.
