# Bug 3638: a seek killed a program that held a lock

**Who found it.** An independent test of the mends of [the program's view](../the-programs-view.md).

**How it showed.** A wrapper held a lock around `sort -o /dev/stdout`. The lock stayed, and no task got a result.

**Cause.** A process that seeks in its pipe was killed at once, to be given a file.

**Mend.** It runs on to its end, and only its result is thrown away.

**Test.** `TestNoLessonKillsAProgramThatHoldsALock`, which failed first.

**Cost.** Such a build's first tasks on a worker run twice in full.
