# Bug 3505: a lock on a file of dir excluded nobody

**Who found it.** An independent test of [the program's view](../the-programs-view.md).

**How it showed.** Tasks took turns by `flock` on their script's absolute path. Of 8 `ok` outputs, 6 had another task's bytes.

**Cause.** Linux keeps a lock with the overlay's inode, which is one process's alone.

**Mend.** The tracer stops at each lock. One on a file of the real `dir` has the task repeated in scratch, from where an absolute path leads to the real file.

**Test.** `TestViewKeepsALockByAnAbsolutePath`, which failed first.

**Cost.** A stop at each lock, under an overlay at `dir`'s own path.
