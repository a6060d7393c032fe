# Bug 3727: Go found a pass's file only when started for one frame

**Who found it.** An independent test of the clients.

**How it showed.** With `--file dead-map=...`, `Frame.File("dead_map")` was empty in a resident or shared program, which then did without the file.

**Cause.** It folded the name for the environment, but not for the task's line.

**Mend.** It folds both, and Python now folds by the same rule.

**Test.** `TestAFilesNameIsFoldedAsInTheEnvironment`, which failed first.

**Cost.** None to speak of.
