# Bug 891: a killed shrink filled a member's disk

An independent tester found it in the mend of bug 510.

**How it showed.** A ledger member on a nearly full disk was killed while it copied its database to shrink it. At each later start it said that the disk was full, and stayed out of the ledger.

**Cause.** It waited for room before anything deleted the unfinished copy.

**Fix.** `awaitRoom` deletes the copy first. The lock on the node's directory keeps any other process out by then.

**Test.** `TestAKilledShrinkLeavesNothingThatAMemberWaitsOn` failed first.

**Cost.** None.
