# Bug 896: a run that was restored during its calibration's grace lost its mark

**How it showed.** An independent tester found it. Run 2 had run 1's incomplete calibration. Run 2 was purged, run 1 was deleted without force, and run 2 was restored. `wait` exited 3 on the restored run until run 1's grace ran out, and then 0, with no note.

**The cause.** That no mark rests on a run is checked at its deletion, and not at its purge. The restore made a new mark between the two.

**The mend.** A restore gets 409 if one of its files is an incomplete output of a run that is in its grace. Once that run is undeleted the restore works, and its mark keeps the run from a plain deletion.

**What it costs, and what is left.** Such a restore needs the admin to undelete a run first. After the purge it works, with the note that the cluster cannot tell, as in bug 803.
Two relatives were found by reading. A restore and a deletion at the same moment can each pass its check. And an ordinary pass can still name such an output during the grace, if a pass that is left has it as a file. Both belong to bug 803.

**The test.** `TestARestoreRefusesAnIncompleteFileOfADeletedRun`, in lab/e2e.

`scripts/known-bugs 896` shows the second relative, and is expected to fail. The first was not played.
