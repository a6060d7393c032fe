# Bug 3502: a move into a directory copied all of that

**Who found it.** An independent test of [the program's view](../the-programs-view.md).

**How it showed.** `mv FILE .` was handed back for ever, since `dir` was too large to copy.

**Cause.** `mv` first tries to rename the file to the directory itself. Both of a rename's paths were taken to be moving.

**Mend.** The target moves only in an exchange. Otherwise it is replaced, or must be absent.

**Test.** `TestAMoveIntoADirectoryDoesNotCopyThat`, which failed first.

**Cost.** None.
