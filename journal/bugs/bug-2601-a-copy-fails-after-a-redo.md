# Bug 2601: a recursive copy failed even after an incomplete output's redo

**Who found it.** An independent review of what the documents admitted.

**How it showed.** `wait` exited 0, but `gfal-copy` of the run failed with 0 of 20 raw frames.

**Cause.** The tree listed the incomplete output, which a GET refuses.

**Mend.** It lists the replacement in its place, as for [bug 3023](bug-3023-a-tree-lacks-replaced-outputs.md), which has the options and the cost. Until the redo is whole, the copy still fails.

**Test.** `TestARecursiveCopyIsWholeOrFails`.
