# Bug 858: `run delete --force` deleted a settled run that was receiving frames

**How it shows.** An independent tester found it beside [bug 827](bug-827-forced-deletion-of-a-receiving-run.md). A run is ended with a length that it has not reached. Within seconds the rest is recorded as lost, even if the detector does not pause.
From then on the run is settled between frames, and the deletion succeeds. A run that is still open is refused.

**The cause.** `checkDeletion` took a settled run for one that cannot be receiving frames below its end.

**The fix.** A growing run whose longest stream is short of its end is refused, with or without force.

**The test.** `TestARunThatSettlesAheadOfItsDetectorIsNotDeleted` fails without the mend.

**The cost.** A run whose last frames were lost cannot be deleted until it has been quiet for a few periods.
