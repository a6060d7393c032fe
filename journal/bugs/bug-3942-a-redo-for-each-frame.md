# Bug 3942: after a second late frame, each result of the next run asked for a pass of its own

**Who found it.** An independent check of a recorded history.

**How it showed.** Run 2 had run 1's calibration. One lost frame of run 1 turned up, and two commands cured both runs. After a second, the 120 results of run 2 printed 120 different commands.

**The cause.** A whole pass is named only until it has been redone once. After that, a command covered a row of tasks only in a pass that gathers or rolls, and only in the run that was asked about.

**The mend.** Every cure covers its row and its groups, in any pass of any run.

**The cost.** The cure of one incomplete result of a plain pass takes up to 1,000 more look-ups, and one for each stream. A listing does that once for each row. `get --dir` asks for each result alone: for 1,000 such results, an independent test measured 9.3 s of the keepers' CPU, where it was 1.9 s.

**The test.** `TestOneRedoMendsARowOfAnyPassInAnyRun`.
