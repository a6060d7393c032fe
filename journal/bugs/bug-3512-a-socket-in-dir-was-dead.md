# Bug 3512: a socket in a large dir was dead

**Who found it.** An independent test of [the program's view](../the-programs-view.md).

**How it showed.** A program could not connect to a server's socket in its `dir`, even by the absolute path.

**Cause.** The overlay covered that path, and was given up for a local connection only if `dir` was small.

**Mend.** It is given up for a large one too, which then is [an overlay in scratch](bug-3503-a-large-dir-lost-its-overlay.md).

**Test.** `TestAProgramReachesASocketInALargeDir`, which failed first.

**Cost.** Such a program is stopped at each call with a path.
