# Bug 805: "Both sites are up to date" can come before a settled run's checksums are compared

**This bug is open.** An independent review found it in the last mend of bug 106.

**How it shows.** After a keeper starts, or a machine comes or goes, the sentence can come while a settled run still has to be compared. With a conflict and a full store, it may never come.

**The causes.**

1. `Auditor.Doubts` looks only at the series that the view has announced, and a settled run's are announced only when its turn comes in the view's queue for review.
2. `keeper.debt` lets go of the lock between the debts and the doubts, so a name can pass from the second to the first unseen.
3. If a store is full, `takeOwed` sends the bytes that it is owed to a neighbour. The full store still lacks them, so its pair never agrees.

**The test.** `TestASettledRunIsInDoubtWhileItWaitsForReview`, in internal/keeper/repair, shows the first cause, and is expected to fail. The other two have no test.
