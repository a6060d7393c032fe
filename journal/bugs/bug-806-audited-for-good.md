# Bug 806: after a ledger restore with a loss, every run's outputs were gone through every second

**How it showed.** An independent review found it in the last mend of bug 106. With 200 runs of 240 streams, `Auditor.Doubts` took 66 to 83 ms under the keeper's lock, every second and for every status request. No answer was wrong.

**The cause.** Such a restore marks every run that exists as `Forked`, so the auditor never forgets their outputs. `Doubts` went through every series that it remembered, also those that had been found to agree.

**The fix.** `Doubts` takes one run at a time, and the lock is let go between runs. A run that was found to agree is passed over until its version changes, or a machine comes or goes.

**The test.** `TestARunThatAgreesCostsNothingUntilItChanges` fails with the mend taken out.

**The cost.** None was found. The auditor still remembers those series, and compares them again when a store restarts, at the pace of the view's review.
