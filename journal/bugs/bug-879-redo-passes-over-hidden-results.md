# Bug 879: `redo WORKER` passed over hidden results

**How it showed.** An independent tester found it. A worker was revoked, and `redo` exited 0 while one of its runs was in its grace, or had been ended too soon. Once the run was undeleted, or its end corrected, the worker's results passed for whole. So did a later run that had its calibration.

**Cause.** The command distrusts the results that it can list. A listing leaves out those beyond the end, and a deleted run has none.

**Fix.** The command lists the results beyond the end too, with the new `?beyond_end=true`. The redo covers them at once, and processes them if the end is corrected.
A run in its grace can be neither read nor given a pass. So the command does all the rest, names those runs, and exits 3. Once they are undeleted it can be repeated, and from then on the check of bug 878 keeps the marks.
It also names each pass that has a file from a deleted run, since nothing says who made that.

Letting a redo begin in a deleted run was rejected. Its grace would run out all the same, and take the marks of later runs with it, without a word.

**Test.** `TestARedoOfAWorkerPassesOverNoHiddenResult`, in lab/e2e.

**Cost.** One more flag in the interface. `redo` without run numbers exits 3 whenever any run is in its grace, even one in which the worker had no part.

**What it leaves.** An operator who undeletes the run and does not repeat the command has the old results unmarked. A file from a purged run gets only the note.
No mend was tried for either. The distrust would have to be recorded for the worker, and not as a redo in each run, so that it covers runs that come back. A purged run's results are gone, and nothing can say who made them.

`scripts/known-bugs 879` shows the unmarked results, and is expected to fail.
