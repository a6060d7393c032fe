# Bug 3941: a shortened run left the next run incomplete, with a cure that was refused

**Who found it.** An independent check of a recorded history.

**How it showed.** Run 2 had taken the calibration of run 1's frames 6 to 8, and run 1 was then ended at 6 frames. All results of run 2 were incomplete, and asked for a redo of a task that run 1 no longer had. That command exited 2.

**The cause.** A file counted as incurable only if its run was purged or its redo had failed.

**The mend.** So does one whose task lies beyond its run's end. The cure is then a redo of the pass that used it, with another file. The verdict ends if the run is made longer again.

**The test.** `TestAFileFromBeyondItsRunsEndMustBeReplacedByAnother`.
