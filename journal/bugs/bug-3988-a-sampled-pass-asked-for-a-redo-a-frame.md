# Bug 3988: a pass over every second frame asked for a redo for each

**Who found it.** An independent test of [bug 3942](bug-3942-a-redo-for-each-frame.md)'s mend.

**How it showed.** The calibration of a pass with `--every 2` was redone. Its 40 results then printed 20 different commands.

**The cause.** A row of tasks to redo ended at the first number with no result.

**The mend.** It passes over those, so a lost frame does not end it either.

**The test.** `TestOneRedoMendsARowOfAnyPassInAnyRun`.
