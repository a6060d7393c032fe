# Bug 215: an old run's results passed for today's

**How it showed.** The disks were emptied under the same name, and a site that was missed came back between `run start 1` and the first frame. Today's frames all got 409.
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

**Still open.** If the old run had not ended, or either was never opened, then until today's first frame nothing tells the two runs apart, so `wait` answers for the old one if the old ledger has been restored by then.
