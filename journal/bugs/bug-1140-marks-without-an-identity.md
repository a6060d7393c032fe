# Bug 1140: a keeper that died in a new cluster's first seconds refused a restored ledger (mended)

**How it showed.** `TestSecondOutputsReachTheSiteThatHasTheFirst` failed once on a busy machine. Corbel's keeper was killed four seconds after its first start. After a restore it refused the new ledger for good: it "wrote revision 2, but its last write there is 0".

**The cause,** by reading. Since the mend of [bug 945](bug-945-old-file-shortens-a-grace.md), each keeper writes its grace at its first start. That can come before the ledger's identity, and the keeper then remembers marks with none.
A restore names the ledgers that it replaces by their identity, so it could not name this one.

**The mend.** Marks with no identity refuse no ledger that has one. That is as safe as a keeper with an empty disk. `TestMarksFromBeforeALedgerHadItsIdentityRefuseNoRestoredLedger` failed first, with the same message.
