# Bug 869: a function that exited had an empty output committed as ok

**How it showed.** An independent tester found it. A function under `butterfly.serve` gave a frame up with `sys.exit()`. With one process a frame the result was `ok`, with no bytes. As a resident program, the same script failed the frame.

**Cause.** Status 0 means success, and an output may be empty. `os._exit(0)`, a library's `exit(0)` or Fortran `STOP`, and `os.Exit(0)` under Go's `program.Serve` did the same.

**Fix.** `serve` turns a `SystemExit` that would give status 0 into an exception. The other exits cannot be intercepted, so both libraries keep a file at `$BUTTERFLY_UNFINISHED` while the function runs.
The worker fails a task that leaves this file and an empty output. The examples never exit from their functions.

**Rejected.** A descriptor in place of the file is closed by many wrappers, and its number may then mean another file. A parent that watches a fork would break programs whose libraries have started threads.
Failing a task that leaves the file beside an output would break `reconstruct || fallback`.

**Tests.** `test_an_exit_in_the_function_is_a_failure` and `TestAFunctionThatNeverReturnedHasNoOutput`. Both failed first.

**Cost.** One more variable for programs, and an empty file in scratch for each task. A Go program has to be built again to gain from it.

**Left.** Only `sys.exit` is caught if the file cannot be made, as in a container that does not see the scratch directory, or if something else has written to the output.

`TestAFunctionThatExitsInAContainerHasNoOutput` in internal/worker shows what is left, and is expected to fail.

A shell hides the status of a pipeline's early stages from a subreaper too. `butterfly init` and the worker's log warn of a command with a pipe and no `pipefail`. They do not read scripts.
