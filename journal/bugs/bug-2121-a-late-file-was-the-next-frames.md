# Bug 2121: a resident program's late file was committed as the next frame's (3183 is open)

**Superseded:** see [the later entry](../one-process-for-each-setup.md).

**How it showed.** An independent test of the limits that the journal admits found it. A thread wrote each frame's file 200 ms after the answer. Of 16 `ok` results, 15 had another frame's file.

**Cause.** All of a process's tasks write to one directory, and whatever was there at an answer was that task's.

**Mend.** The directory must stay the same, since programs are told of it once (bug 2118). So the ways into the next task are closed one by one.

| The late file is written | What happens |
|---|---|
| By the task's own path, as `task.output_dir` and `Frame.OutputPath` give | That path leads through a link, which is renamed at the task's end. The write fails |
| By a thread or process that the task started | Once a build is known to leave files, the worker waits up to a second for those, and the file is its own task's. If one ends during a later task that has files, that task is repeated by a fresh process |
| Between tasks | The process is replaced. If the worker had waited already, each task of that build gets a process of its own from then on |

What a wrapper's background monitor starts does not count. At first it did, and each `sleep` that ended during a task restarted the program: `TestAWrappersMonitorDoesNotRestartAResidentProgram`.
A program that itself replaces a thread or a process in every task, and leaves files, is still restarted so.

**Rejected.** A real directory for each task would break a program that has a tool write to `$BUTTERFLY_OUTPUT_DIR`, and then reads the file from `task.output_dir`.
To replace every process that has a second thread at its answer would end residence for numpy and for Go.

**Tests.** `TestALateFileIsNotTheNextFrames` and `TestAFileThatComesBetweenTasksIsNotTheNextFrames`, which failed first.

**Cost.** A rename and one more listing of an empty directory for each resident task. In a program that leaves files, a task during which a lasting thread starts takes a second longer. That is mostly a process's first.

**Bug 3183, partly mended.** A lasting thread, or any in a program that cannot be watched, may write by the fixed path while the next task runs. But a process's first task can have no other's file.
So a task may now leave only as many files as some first task of its build has left. One with more is repeated by a fresh process. That catches every program whose file is always late, and a sound one is restarted once for each new highest count.
The row for a pool with the fixed path in `TestALateFileIsNotTheNextFrames` failed first. `TestAProgramWhoseTasksDoNotAllLeaveFilesStaysResident` guards the other side.

**Left: bug 3183.** Such a thread may be in time for a first task, and late for another. Nothing tells that from the next task's own work, until it once happens between tasks.
`TestNoLateFileIsTheNextFrames` is expected to fail. A late file can also still be absent from its own task, which is bug 1755.

**Why no rule mends 3183.** Take two resident programs, each with a lasting thread that writes `hits` by the fixed path during the second task. In one the bytes are of the second frame, and in the other of the first.
They make the same calls in the same order, and differ only in bytes that the worker cannot interpret. The first is sound, and is every Go program and every pool that uses `$BUTTERFLY_OUTPUT_DIR`.
To repeat each such task in a fresh process would make both right, but that is to have no resident programs. To do so once and compare fails too: outputs need not be the same each time, and a thread may be late only under load.

[A second reader](../proofs-read-again.md) objected that speed is no reason to keep a wrong output, and that a fresh process for each task would touch only programs whose lasting threads write by the fixed path.
But most of those are sound, and follow the manual of 0.1.0. One that loads for a minute and then needs a second for each frame would need sixty times the slots, so its prompt pass would miss the deadline. Its users would lose a promise and gain nothing.
