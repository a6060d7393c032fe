# Bug 202: an output that was cut short at the timeout was committed

**How it showed.** A script wrote its output through a slow filter, and its first process exited 0 before the `timeout`. All 20 outputs were committed as `ok`, cut short.

**Cause.** The timeout killed the filter, which closed the pipe. The worker took that for the output's end, and looked at the timeout only if the first process had failed.

**Fix.** `programs.run` never returns an output once the attempt has been stopped, for any reason, unless the program stated its size and all of it came.
A relative needed no timeout: a file at `$BUTTERFLY_OUTPUT` was read while a child was still writing it. The worker now waits until no process has it open for writing.

**Tests.** `TestAnOutputThatWasCutShortIsNoSuccess` and `TestAnOutputAtAPathIsReadOnlyOnceItIsClosed`. Both failed first.

**Cost.** Two system calls for an output at a path.

**Left.** The worker cannot learn the exit status of a process that the program did not wait for. It sees a file's writers only on Linux, and on a filesystem that has leases.

**Review.** An independent review read the other conventions for a way to cut an output short, and found none: a resident or shared program states its size first.
