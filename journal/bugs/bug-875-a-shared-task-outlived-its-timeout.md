# Bug 875: a shared program's task ran on after its timeout

**Mended:** see [the later entry](../one-process-for-each-setup.md), and `TestATaskOfASharedGoProgramEndsAtItsTimeout`. The rest is the entry from while it was open.

**How it showed.** An independent tester found it. Ten attempts with a `timeout` of 4 s were still running, beside the worker's slots, 10 s after their frames had been committed as failed.

**Cause.** The worker only closed the task's socket, and neither library looked at that. The process was replaced only if it had answered no other frame meanwhile.

**Fix.** The worker shuts down only its own side of the socket, and so sees whether the program closes the other. If that has not happened a second after the task's `timeout`, or else `deadline`, the process gets no more frames and is killed after its last.
This holds in any language, and also for an attempt that was stopped because another had won.
`butterfly.serve` need not be replaced: each task runs in a process group of its own, and a parent kills that when the worker hangs up.

**Rejected.** Killing the whole process at once would spend its other tasks' time, and could fail sound frames. A watching thread never runs while a library holds Python's lock.

**Tests.** `TestASharedProgramThatKeepsAStoppedTaskIsReplaced` and `TestAPythonTaskOfASharedProgramIsKilledWithItsChildren`. Both failed first.

**Cost.** A second fork for each Python task, and what a task leaves running ends with it. Any other shared program is loaded again after a timeout, and needs its memory twice while the old process finishes.

**Left.** A goroutine cannot be killed, so a Go task runs until its neighbours have ended, which their own `timeout` bounds. Nothing that it makes is used.

`TestAStoppedTaskOfASharedGoProgramEndsBeforeItsNeighbour` in internal/worker shows what is left, and is expected to fail.
