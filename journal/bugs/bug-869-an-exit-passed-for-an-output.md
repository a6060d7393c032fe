# Bug 869: a function that exited had an empty output committed as ok (open in part)

**A failed stage now fails its task:** see [declared directories](../declared-directories.md).

**How it showed.** An independent tester found it. A function under `butterfly.serve` gave a frame up with `sys.exit()`. With one process a frame the result was `ok`, with no bytes. As a resident program, the same script failed the frame.

**Cause.** Status 0 means success, and an output may be empty. `os._exit(0)`, a library's `exit(0)` or Fortran `STOP`, and `os.Exit(0)` under Go's `program.Serve` did the same.

**Fix.** `serve` turns a `SystemExit` that would give status 0 into an exception. The other exits cannot be intercepted, so both libraries keep a file at `$BUTTERFLY_UNFINISHED` while the function runs.
The worker fails a task that leaves this file and an empty output. The examples never exit from their functions.

**Rejected.** A descriptor in place of the file is closed by many wrappers, and its number may then mean another file. A parent that watches a fork would break programs whose libraries have started threads.
Failing a task that leaves the file beside an output would break `reconstruct || fallback`.

**Tests.** `test_an_exit_in_the_function_is_a_failure` and `TestAFunctionThatNeverReturnedHasNoOutput`. Both failed first.

**Cost.** One more variable for programs, and an empty file in scratch for each task. A Go program has to be built again to gain from it.

**In a container, mended later.** A library that cannot make the file says on standard error that its function has begun, and then that it has returned. The worker goes by the last of those lines.
`TestAFunctionThatExitsInAContainerHasNoOutput` was expected to fail, and now passes for both libraries. It costs such a program two lines in each log.

## Why no rule mends the rest

A program that exits 0 is still believed if its shell has hidden a stage's exit status. The tracer sees that status, but cannot know what it means.
Take `stage | wc -l`, where the stage reads the frame, prints nothing and exits 1. If it is `grep`, the frame has no hits, and 0 is the right output. If it is a reconstruction that has given up, 0 is wrong.
The two make the same system calls, so any rule gives both one verdict: it commits the wrong output or fails a sound frame. Only the author can say which it is, and `pipefail` is how a shell asks.
In both cases the worker commits the bytes and the status that the program gives by hand. `butterfly init` and the worker's log warn of a command with a pipe and no `pipefail`.

The same holds for a container that passes on neither the task's variables nor standard error. The worker then gets an exit status of 0 and no bytes, as it does from a sound program with an empty output.
