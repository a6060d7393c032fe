# Bug 2217: a redo of a sample took the whole run

**Who found it.** An independent test of physicists' programs.

**How it showed.** `reprocess --redoes` of a pass with 5 tasks made 80 outputs.

**Cause.** The request's streams and frames replaced those of the first pass, and none means all.

**Fix.** `Plan.Narrow` keeps a redo to the tasks that its pass has, and refuses a choice that leaves none. A choice that only overlaps them is taken, since `--frames 0-99` of every tenth frame is a natural thing to ask.

**Test.** `TestAPassReadsNoMoreThanWasChosen`.

**Cost.** None on a task's path.
