# Bug 849: no redo cured a pass once its file's run was purged

**How it showed.** An independent tester found it. Run 2 had run 1's calibration, which turned out incomplete. One stream was redone with the replacement, and run 1 could then be deleted without force.
Each further redo took the old file and was incomplete itself, so `wait` printed one command after another, and none helped.

**The cause.** The mark outlasts the file's run by an earlier redo's files ([bug 803](bug-803-a-file-turns-out-incomplete.md)), but a new redo looked for the replacement only in the run that had gone.

**The fix.** If the file's result is no longer known, a redo takes what the earlier redo was given.

**The test.** `TestARedoTakesTheReplacementOfAFileWhoseRunHasGone` in lab/e2e fails with only this mend taken out.

**The cost.** None.

**An independent tester.** The case that first showed it passes on a real cluster. Its relatives were sought only in the code.
