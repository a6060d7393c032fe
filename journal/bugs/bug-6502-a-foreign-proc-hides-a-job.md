# Bug 6502: a worker that sees another namespace's /proc misses a job

**How it showed.** A tester started workers under `unshare --pid`, with no `--mount-proc`. The program wrote half of a file, and left a job to write the rest. The task was committed as a success, with the half file. With `--mount-proc` it was not committed.

**Cause.** Package `family` looks for a task's children in `/proc`, where their numbers then mean other processes. The mend of [bug 6301](bug-6301-a-thread-passed-for-a-process.md) covers only the question whether a thread is a process.

**Mend.** A worker, and `butterfly try`, refuse to start unless `/proc` is that of their own PID namespace, and say how to mount one. Containers and systemd mount their own. A drill had started every node in just that way, and now mounts a `/proc` for each worker. The test is `TestAnotherNamespacesProcIsRefused`.

To translate the numbers was rejected, since the worker reads `/proc` in dozens of places, and a program's own tools, such as `ps`, would still be wrong. For the worker to mount one itself needs a privilege that it may lack.
