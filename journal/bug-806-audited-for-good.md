# Bug 806: after a ledger restore with a loss, every run's outputs are audited for good

**This bug is open.** An independent review found it in the last mend of bug 106.

**How it shows.** With 200 runs of 240 streams, `Auditor.Doubts` takes 66 to 83 ms under the keeper's lock, every second and for every status request. `Auditor.Plan` takes 285 ms when all of them are due. No answer is wrong.

**The cause.** Such a restore marks every run that exists as `Forked`, so the auditor never forgets their outputs. `Doubts` goes through every series that it remembers, also those that have been found to agree.

**The test.** There is none yet. `TestASettledRunIsInDoubtWhileItWaitsForReview` is for bug 805, which is in the same code.
