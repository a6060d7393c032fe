# Bug 864: the worker cut a program's second process off, and committed what it made

**How it showed.** An independent tester found it. Under `setsid PROGRAM`, which forks, the program saw its frame end after 64 KiB. Behind `exec > >(FILTER)`, the filter died at its first word to standard error. Both outputs were committed as `ok`.

**Cause.** A task lasts until its output is closed, but the worker closed standard input and standard error a second after the first process had exited. It is a relative of [bug 202](bug-202-timeout-commits-cut-output.md).

**Fix.** All three pipes stay open until the worker stops the program, and the output is then closed first. That holds for every convention: a resident program could answer for part of a frame in the same way.

**Test.** `TestAProgramKeepsItsPipesWhenItsFirstProcessExits`. Its four cases failed first.

**Cost.** None.

**Left.** As in bug 202, the worker cannot learn the exit status of a process that the program did not wait for. One that holds neither standard output nor the output's file is not waited for: it cannot be told from a daemon, such as `ssh` leaves.

`TestASecondProcessThatFailsGivesNoOutput` in internal/worker shows what is left, and is expected to fail.
