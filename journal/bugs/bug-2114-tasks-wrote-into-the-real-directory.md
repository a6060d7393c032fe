# Bug 2114: the first tasks wrote into the real directory

**How it showed.** An independent test of ordinary programs found it. A program with no `dir` appended to a scratch file in a large directory. All 20 outputs held other tasks' frames.

**Cause.** Entries were links to the real ones until a task had used them. That task was voided, but its write stayed.

**Mend.** A path is copied before the call that uses it goes on, so there is no link to write through.

**Test.** `TestViewOfNoDirTouchesOnlyWhatTheProgramUses`.

**Cost.** See [the program's view](../the-programs-view.md).
