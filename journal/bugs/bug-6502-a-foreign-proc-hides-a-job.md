# Bug 6502 (open): a worker that sees another namespace's /proc misses a job

**How it showed.** A tester started workers under `unshare --pid`, with no `--mount-proc`. The program wrote half of a file, and left a job to write the rest. The task was committed as a success, with the half file. With `--mount-proc` it was not committed. The case is `lab/known/passes/foreign_proc_cuts_a_file_short.py`.

**Cause.** Package `family` looks for a task's children in `/proc`, where their numbers then mean other processes. The mend of [bug 6301](bug-6301-a-thread-passed-for-a-process.md) covers only the question whether a thread is a process.

**Why it is open.** The worker should refuse to start unless `/proc/self` names its own process. But a drill starts every node in just that way, so it must first mount a `/proc` for each. That has not been built. Containers and systemd mount their own.
