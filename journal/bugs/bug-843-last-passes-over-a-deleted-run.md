# Bug 843: `last:` took an older run's output once the previous run was deleted

**How it showed.** An independent tester found it. Run 2 was deleted, and `run start 3 --file gains=last:calibration` took run 1's calibration without a word.

**Cause.** The search for the run before left deleted runs out.

**Fix.** If a deleted run may be the one that was opened last before, the answer is 409, and asks for a run's number (`runBefore` in `keeper/order.go`). A purged run is placed by its sequence number.

**Test.** `TestTheRunBeforeIsTheLedgersOrNone`.

**Cost.** After a false start has been deleted, the next run must name its calibration by number.

**An independent tester.** The script that first showed it passes. A purged run is refused too, and an older one that was purged is no hindrance. Just after a deletion at the other site, a keeper can still name the deleted run, and just after an undeletion it can still refuse. It named no older run.

## Just after a deletion at the other site

**Cause.** The keeper caught up with the ledger, but took only one run's record from there into its view. The others followed at its next tick, and the search reads them all.

**Mend.** An answer that rests on all runs now takes in all their records first (`readNewRuns`). The list of runs gains the same.

**Test.** `TestTheRunBeforeFollowsADeletionAtTheOtherSiteAtOnce` had 2 old answers of 10 without it.

**Cost.** One comparison for each run, in each such answer.
