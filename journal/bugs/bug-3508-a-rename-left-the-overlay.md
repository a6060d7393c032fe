# Bug 3508: a file could not be renamed out of the working directory

**Who found it.** An independent test of [the program's view](../the-programs-view.md).

**How it showed.** `os.rename` to `$BUTTERFLY_OUTPUT` or `$TMPDIR` failed every task with `EXDEV`.

**Cause.** Every named `dir` had become an overlay, which is a mount of its own. Before, only a large one was.

**Mend.** A rename or link across that edge has the task repeated in a copy, if `dir` [can be copied](bug-3632-a-rename-left-a-middling-dir.md). Any other keeps its overlay, since `mv` tries a rename first and does as well without.

**Test.** `TestViewLetsAProgramMoveAFileToTmpdirAndBack`, which failed first.

**Cost.** Such a program has the copy's costs.
