# Bug 852: the detector's token could begin any pass

**How it showed.** An independent tester found it in the mend of [bug 407](bug-407-physicist-controls-calibration.md). Under the name `prompt-redo-1`, the detector's token began a pass of its own choosing.
It could also redo a physicist's pass and distrust its worker, which marked those results incomplete.

**The cause.** Such a name asks for the control scope in place of the process scope, and nothing checked that the pass was one of data taking's.

**The fix.** A pass that goes back neither to `prompt` nor to one of the cluster file's needs the process scope too.

**The test.** `TestTheControlScopeGivesNoOtherPassesUnderARedosName` in lab/e2e failed first.

**The cost.** None.

**An independent tester.** The case that first showed it passes on a real cluster. Its relatives were sought only in the code.
