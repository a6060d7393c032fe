# Bug 878: the mark of an incomplete calibration was lost during a grace

**How it showed.** An independent tester found it. Run 2 had been made with run 1's calibration, which had turned out incomplete. Run 2 was deleted, run 1 was deleted and purged, and run 2 was undeleted. `wait 2` then exited 0, though nothing had been forced.

**Cause.** A run is not deleted while it alone shows that another's results are incomplete. That check passed over every deleted run, even one that could come back.

**Fix.** It passes over purged runs only (`checkNoMarkRestsOn` in keeper/incomplete_files.go), and the refusal says what to do about a run in its grace.

**Test.** `TestTheMarksOfARunInItsGraceAreKept`, in lab/e2e.

**Cost.** Such a run cannot be deleted without `--force` until the run that rests on it has been purged or redone.

**What it leaves.** A mark that arises only after the calibration's run was deleted still goes with that run. That is bug 803.
