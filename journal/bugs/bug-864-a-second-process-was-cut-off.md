# Bug 864: the worker cut a program's second process off, and committed what it made

**How it showed.** An independent tester found it. Under `setsid PROGRAM`, which forks, the program saw its frame end after 64 KiB. Behind `exec > >(FILTER)`, the filter died at its first word to standard error. Both outputs were committed as `ok`.

**Cause.** A task lasts until its output is closed, but the worker closed standard input and standard error a second after the first process had exited. It is a relative of [bug 202](bug-202-timeout-commits-cut-output.md).

**Fix.** All three pipes stay open until the worker stops the program, and the output is then closed first. That holds for every convention: a resident program could answer for part of a frame in the same way.

**Test.** `TestAProgramKeepsItsPipesWhenItsFirstProcessExits`. Its four cases failed first.

**Cost.** None.

**Left.** As in bug 202, the worker cannot learn the exit status of a process that the program did not wait for. One that holds neither standard output nor the output's file is not waited for: it cannot be told from a daemon, such as `ssh` leaves.

## The rest, mended

The status of an orphan can be known after all: the worker is now a subreaper, so orphans become its children. One that has failed by the task's end fails the task.
`TestASecondProcessThatFailsGivesNoOutput` was expected to fail, and now passes, with `&` and `setsid`.

The difficulty is to tell whose a dead orphan was, since it may have left its group and has no environment. A parent process for each task would know. It was not built: it adds a start of our binary,
about 6 ms, to unconfined programs, and a Go runtime to every running task. Instead each task's processes inherit a number in `RLIMIT_LOCKS`, which Linux ignores and still shows for a zombie.

Wrappers often kill a monitor as they exit. So a death by SIGTERM or SIGPIPE is no failure, nor one by SIGKILL unless the orphan was seen to outlive the first process.
An orphan that closes all its pipes and then sleeps is still taken for a daemon. A shell that reaps its own background job hides the status, as in a pipeline.
