# Bug 2108: a memory limit dropped exported functions

**How it showed.** An independent test of workers in the field found it. With a `memory` limit, a bash wrapper lost the function `module`, and all 6 outputs were made by the wrong release.

**Cause.** The limit was set by `/bin/sh -c 'ulimit -d ... && exec'`. Dash drops every variable whose name is not an identifier, such as `BASH_FUNC_module%%`.

**Mend.** The launcher sets the limit, just before it becomes the program. A program that is neither confined nor watched now gets a launcher too, if it has a limit.
The launcher is a Go program, and may have more data than the limit allows. So it prepares the arguments first, and then makes the call itself. Systems other than Linux have no launcher, and keep the shell.

**Rejected.** `prlimit` from the worker would come too late for a program that is not traced.

**Test.** `TestAMemoryLimitChangesNothingElse`, which failed first.

**Cost.** One `exec` less. The shell used to run a script with no `#!` line, but only if it had a limit. Such a script now fails with "exec format error", as it did without one.
