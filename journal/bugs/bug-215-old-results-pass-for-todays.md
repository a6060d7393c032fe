# Bug 215: an old run's results passed for today's

[The founding](../founding.md) has since replaced what this entry describes, and its scripts.

**How it showed.** An independent review found it. The disks were emptied under the same name, and a site that was missed came back between `run start 1` and the first frame. Today's frames all got 409.
After `ledger recover --accept-loss`, `wait` and `verify` exited 0 with the old run's outputs.

**Cause.** Two runs under one number were found only by two copies under one name. A frame that is turned away leaves no copy, and no pass looked at the record of its rejection.
If the old run had not ended, there was not even that record.

**Fix.** A run's record gets the flag `Reused` when every stream has a rejected frame, or any has in a run that began on empty disks. Every pass over it then stalls, as over a mixed run, until somebody accepts it.
In a run that began on empty disks, a buffer records a rejection before the end too.

We did not take the simpler rule that any rejected frame counts, since one stray PUT would then stop every pass of a sound run.

**Tests.** `TestAnOldRunsResultsDoNotPassForTodays` and `TestRejectedFramesShowThatARunsNumberWasUsedAgain`.

**Review.** An independent review found that two runs can often be told apart before any frame: one was opened on empty disks, and the other had been opened and ended. A keeper that knew of both would have refused the opening.
The keeper at which the two records meet now sets `Reused`, which `TestOpeningARunThatHadEndedShowsThatItsNumberWasUsedAgain` shows. A sound run stalls so only if it was opened twice, once at an emptied site that stayed cut off until its end.

**Cost.** One more key in a run's record. If a detector uses a number again, the older run's passes wait for `pass accept-parameters`.

**An old run that was never opened.** An end with no opening can be today's own, made by a keeper that had not yet heard of the opening. But a run settles only once its keeper has heard from those who had its frames, and they have the opening.
So a run that has settled unopened, and is then found to have been opened on empty disks, is `Reused` too. `TestOpeningARunThatHadSettledUnopenedShowsThatItsNumberWasUsedAgain` failed before, and the review's script now holds.
A sound run stalls so only if no buffer or store that the settling keeper heard had its opening.

**Still open.** If the old run had not ended, and today's is ended without a frame that clashes, `wait` answers for the old one once the old ledger has been restored. `scripts/known-bugs 215` shows it.
Every disk, request and message is then as in this history: a run is taken, two locations are destroyed, and the operator repeats `run start`, restores the ledger and ends the run. There the results are the run's own, and `wait` must exit 0 (C4). So no rule can serve both.

Two narrower cases are left as well, for which that proof does not hold: an old run that had ended, unopened, and had not yet settled; and one that had been opened on empty disks itself.
Their records are also those of a sound run that was opened or ended at both sites while they were apart, and we did not make such a run stall.

**An independent tester** played the script that had shown the mended case on a real cluster, and it held.
