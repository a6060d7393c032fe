# Bug 3185: an overlay lost a write that was meant to last

**Who found it.** A review of [the program's view](../the-programs-view.md), before that was released.

**How it showed.** A program that could not be traced wrote into `dir` by an absolute path. Its task was `ok`, and the file was gone. Nor could it rename a directory.
A traced program lost the file too, if it first changed into the directory or opened it, as `cp`, `mv` and `tar -C` do.

**Cause.** An overlay at `dir`'s own path takes every write there. The tracer looked only at the last path that a call was given.

**Mend.** Only a traced process gets that overlay. The tracer notes how it reaches each directory, and stops it before a write that starts from one which it reached by an absolute path. The task is repeated in a copy, where that path is real.

**Rejected.** To look into the upper layer after an untraced process has ended: a refused rename leaves no sign there, and neither does a write through `..`.

**Tests.** `TestViewKeepsEveryWriteByAnAbsolutePath` has eight ways to write, and `TestViewLetsAProgramRenameADirectory` the rename. Both run in each view, as root and as an ordinary user.

**Cost.** Under an overlay, a process also stops at each `chdir` and each opening of a directory. A program that cannot be traced has all of `dir` copied for each process, unless that is [too large](bug-3504-an-untraced-program-lost-its-overlay.md).
