# Bug 3964: a program that kept asking for its position had sound frames failed

**The rest of 3964 has ended:** see [declared directories](../declared-directories.md).

**Who found it.** An independent test of the mend of [bug 3404](bug-3404-another-descriptor-had-no-position.md).

**How it showed.** A loop with `tell()` took one second by hand, and outlasted a `timeout` of five on each fresh worker. Two of four equal frames were committed as `failed`.

**Cause.** Each such call stops. Only a process's successors were spared that, by a file as their output, and those that write through `/dev/stdout` never were.

**Mend.** A process that has passed the bound on such stops, and then meets its timeout, has its task repeated within the same attempt. A program that writes through `/dev/stdout` no longer stops for a question that nobody answers.

**Tests.** `TestATimeoutIsNoFailureIfTheWatchSlowedTheProgram` and `TestAProgramThatWritesThroughDevStdoutAsksForPositionsWithNoStop` fail without the mend. The tester's four frames are now `ok`.

**Cost.** Each worker still loses up to one `timeout` for each slot, when it first runs such a build. The other stops of the watch count towards `timeout` as before: the tester's 300,000 calls of `fstat` in a copy took over 25 s.
