# Bug 896: a run that was restored during its calibration's grace lost its mark

**How it showed.** An independent tester found it. Run 2 had run 1's incomplete calibration. Run 2 was purged, run 1 was deleted without force, and run 2 was restored. `wait` exited 3 on the restored run until run 1's grace ran out, and then 0, with no note.

**The cause.** That no mark rests on a run is checked at its deletion, and not at its purge. The restore made a new mark between the two.

**The mend.** A restore gets 409 if one of its files is an incomplete output of a run that is in its grace. Once that run is undeleted the restore works, and its mark keeps the run from a plain deletion.

**What it costs, and what is left.** Such a restore needs the admin to undelete a run first. After the purge it works, with the note that the cluster cannot tell, as in bug 803.
An ordinary pass could name such an output during the grace too, if a pass that is left had it as a file. It now gets the same 409 (`checkMarkCanLast`). A redo is not refused, since its pass has the file already.
One relative is left: a restore or a new pass, and a deletion at the same moment, can each pass its check. `scripts/known-bugs 896` shows it for a pass, and is expected to fail. A buffer that has just hung makes that moment last until it is found silent. No mend was tried. It would need both checks in the ledger's transactions, or the record that bug 803 lacks.

**The test.** `TestARestoreRefusesAnIncompleteFileOfADeletedRun`, in lab/e2e. It has the ordinary pass too.
