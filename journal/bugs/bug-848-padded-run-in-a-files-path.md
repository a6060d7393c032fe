# Bug 848: zeros in a file's path let its run be deleted

**How it showed.** An independent tester found it. Run 2 named its calibration as `runs/001/…`, and that turned out incomplete. Run 1 was deleted without force, and once it was purged `wait 2` exited 0.

**The cause.** The check of [bug 803](bug-803-a-file-turns-out-incomplete.md) compared the text of the path, which is kept as it was typed.

**The fix.** It compares the run that the path names.

**The test.** `TestARedoTakesTheReplacementOfAFileWhoseRunHasGone` in lab/e2e failed first, at the deletion that must be refused.

**The cost.** None.

**An independent tester.** The case that first showed it passes on a real cluster. Its relatives were sought only in the code.
