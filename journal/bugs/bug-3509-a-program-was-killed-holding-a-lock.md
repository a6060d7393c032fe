# Bug 3509: a program was killed while it held a real lock

**Who found it.** An independent test of [the program's view](../the-programs-view.md).

**How it showed.** `git checkout` in a `dir` below a checkout's top left the real `.git/index.lock`. It then failed in every task, and the wrong gains were `ok`.

**Cause.** At `dir`'s own path, git reached the real `.git` by a path from `getcwd`, which passed for one that is meant to last. Its next write gave the overlay up, and it was killed.

**Mend.** That overlay is given up before a process's first write outside `dir` and scratch, devices aside. So it has begun nothing by then, and a path from `$PWD` never leads a write to a real file.

**Test.** `TestViewIsSettledBeforeTheFirstRealWrite`, which failed first.

**Cost.** A program that writes a lasting file, such as a log, works in the copy.
