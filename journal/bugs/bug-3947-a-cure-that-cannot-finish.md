# Bug 3947 (open): a printed cure cannot finish if the calibration's run is in its grace, or its prompt pass was cancelled

**Who found it.** An independent check of a recorded history.

**How it shows.** Run 2 has run 1's calibration, and a lost frame of run 1 turns up. Run 2's results are rightly called incomplete, and ask for a redo of that calibration. If run 1 is in its grace, the command exits 4 with "run 1 was deleted". If its prompt pass was cancelled, the redo begins, and waits for an input that nobody will make.

**The cause,** by reading. A file counts as incurable only once its run is purged or too short ([bug 3941](bug-3941-a-cure-for-a-task-beyond-the-end.md)), or its redo has failed.

**Why it is open.** We did not try a mend. To call the file incurable would be wrong in the first case, where `run undelete` makes the cure work, so the cure would have to name the step that comes first. The verdicts that keepers store would then also rest on a run's deletion and on a pass's cancellation.

**The test.** `scripts/known-bugs 3947`.
