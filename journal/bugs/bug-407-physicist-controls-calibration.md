# Bug 407: a physicist could cancel the calibration, or take its name

**How it showed.** An independent review found it. With the physicist's token it cancelled the cluster file's calibration pass, so that the next run could not start. In a run that was not yet opened it began its own pass under that name, which then calibrated the next run.

**The cause.** Only the name `prompt` needed the control scope. A pass of the cluster file whose name was taken was left out without a word.

**The fix.** The prompt pass, the cluster file's passes and all their redos need the control scope, to be begun or changed. So do the names that keepers and `butterfly redo` give to such redos. Before a run's prompt pass has begun, nobody can take the name of one of the cluster file's passes, not even an admin.

**The test.** `TestAPhysicistCannotTouchTheClusterFilesPassesOrTheirRedos` in lab/e2e.

**The cost.** A physicist who finds an incomplete result in one of those passes must ask an operator to run its redo.

**An independent tester** reran the script, which passes, and tried the other direction, from the control scope to a physicist's passes. That was [bug 852](bug-852-any-pass-under-a-redos-name.md), which is mended.
