# Bug 858: `run delete --force` deletes a settled run that is receiving frames

**How it shows.** An independent tester found it beside [bug 827](bug-827-forced-deletion-of-a-receiving-run.md). A run is ended with a length that it has not reached. Within seconds the rest is recorded as lost, even if the detector does not pause.
From then on the run is settled between frames, and the deletion succeeds. A run that is still open is refused. `scripts/known-bugs 858` shows it, and is expected to fail.

**The cause.** `checkDeletion` takes a settled run for one that cannot be receiving frames below its end.

**It is still open.** The likely rule is to refuse any growing run whose longest stream is short of its end. Its trial did not finish on a starved machine.
