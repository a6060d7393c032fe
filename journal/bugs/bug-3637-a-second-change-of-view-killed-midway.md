# Bug 3637: a second change of view killed a program midway

**Who found it.** An independent test of the mends of [the program's view](../the-programs-view.md).

**How it showed.** With a `dir` of 5 MB, a program renamed a directory while it built a lasting table. Half of that stayed, and later outputs were wrong.

**Cause.** An overlay in scratch lets real writes pass, and could still be given up afterwards.

**Mend.** A program that leaves `dir`'s own path gets the copy whenever all of `dir` would fit there. A copy is never given up.

**Test.** `TestNoLessonKillsAProgramThatHoldsALock`, which failed first.

**Cost.** Such a program copies what it opens, for each process.

**Later.** It left [bug 3407](bug-3407-a-huge-dir-killed-its-program-midway.md).
