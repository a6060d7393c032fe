# Bug 3723: a shared task's unclosed file was committed empty

**Who found it.** An independent test of the clients.

**How it showed.** A shared Python task left an output file open. All 6 results were `ok`, with files of 0 bytes. A thread that was still writing was cut off in the same way.

**Cause.** The worker closed the task's socket before it asked whether a file was open. `serve` answers that by killing the task, which closed the file.

**Mend.** The files are read first. If the worker has begun to kill the program by then, the task is repeated alone. `serve` also gives a task's threads the second that a resident task's get.

**Tests.** The shared case of `TestAFileThatMayNotBeWholeFailsItsTask`, and `test_a_shared_tasks_thread_may_finish_its_file`. Both failed first.

**Cost.** A task's fork lives until its files are read.
