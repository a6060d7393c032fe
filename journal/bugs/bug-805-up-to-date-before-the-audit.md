# Bug 805: "Both sites are up to date" could come before a settled run's checksums were compared

**How it showed.** An independent review found it in the last mend of bug 106, by reading. After a keeper started, or a machine came or went, the sentence could come while a settled run still had to be compared.

**The causes.**

1. `Auditor.Doubts` looked only at the series that the view had announced, and a settled run's are announced only when its turn comes in the view's queue for review.
2. `keeper.debt` let go of the lock between the debts and the doubts, so a name could pass from the second to the first unseen.
3. A run could be marked as settled up to two seconds before its last frames were compared. A keeper that starts does not compare a settled run, so a restart of all keepers in that time hid a conflict for good. This was found while mending the other two.

**The fix.** `Doubts` is asked for one run at a time, in the same hold of the lock as that run's debt, and goes through the view's own series. The mark `Settled` waits for `Auditor.Compared`.

**The tests.** `TestASettledRunIsInDoubtWhileItWaitsForReview` and `TestARunSettlesOnlyOnceItsChecksumsAreCompared` each fail with their mend taken out. The second cause has no test, since nothing can now come between the two questions.

**The cost.** The inner mark comes up to two seconds later. What users see as `settled` does not wait for it.

**A suspicion that was not confirmed.** If a store is full, the bytes that it is owed go to a neighbour, so its own pair never agrees. By reading, the neighbour is then owed the full store's bytes, and once it has both the name is no longer in doubt.
