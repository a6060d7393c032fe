# Bug 858: `run delete --force` deletes a settled run that is receiving frames

**How it shows.** An independent tester found it beside [bug 827](bug-827-forced-deletion-of-a-receiving-run.md). A run is ended with a length that it has not reached. Within seconds the rest is recorded as lost, even if the detector does not pause.
From then on the run is settled between frames, and the deletion succeeds. A run that is still open is refused. `scripts/known-bugs 858` shows it, and is expected to fail.

**The cause.** `checkDeletion` takes a settled run for one that cannot be receiving frames below its end.

**It is still open, and no fix has been tried.** One rule would refuse any growing run that has lost frames, at the cost of a few periods' wait after such a run's end.
