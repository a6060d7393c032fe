# Bug 2105: a pipeline that lost a stage was ok

**How it showed.** An independent test of the limits that the journal admits found it. In `reco | gzip`, `reco` got SIGKILL, as for lack of memory. Both short outputs were `ok`.

**Cause.** A shell gives only the last stage's status. Bug 869 called that irremovable, but the worker has since come to trace every process. It did not look at how they ended.

**Mend.** A task fails if one of its processes dies of a signal that no other of them sent. SIGKILL names no sender, so the tracer notes each signal that the program sends.

| A death | Verdict |
|---|---|
| By SIGPIPE, or by a signal that the program sent, asked for at its parent's death, or caused by ending its PID namespace | No loss |
| By any other SIGKILL | A failure. The next attempt can succeed |
| A crash | A failure, unless the process's standard output led to the log or `/dev/null` and the task has no files. So a trial of the processor's instructions passes |

A resident process that has lost one is replaced. In a shared program, the loss is that of the tasks whose sockets its nearest such ancestor has open. They are tried again alone, so a neighbour is never blamed, and with a fork for each task it is not even repeated.

**Rejected.** To count only stages that write to a pipe would keep `reco || fallback` after a crash. But the worker cannot tell that from `reco; rm scratch`, which is far commoner, and commits half an output.

**Tests.** `TestAProgramThatLostAStageHasFailed` and `TestAStageThatASharedProgramLosesCostsItsOtherTasksNothing` failed first. `TestAProgramMayEndItsOwnHelpers` has the programs that must still pass.

**Cost.** A wrapper that falls back after a crash now fails, unless the first try writes to a file by name, with `>&2`. An exit status that a shell hides is still believed, as it is by hand. For programs that cannot be traced, see bug 3182 in [bug 2104](bug-2104-a-stopped-program-succeeded.md).
