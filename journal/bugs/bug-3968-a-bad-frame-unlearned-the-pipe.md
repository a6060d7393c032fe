# Bug 3968: after one bad frame, a program that needs a pipe got a file for good

**Who found it.** An independent test of the mend of [bug 4041](bug-4041-a-pipe-was-kept-for-good.md).

**How it showed.** After a failure, a task exited 0 without reading its frame. Every later frame of that asyncio program failed.

**Cause.** Any success with the file was taken to show that the program reads files.

**Mend.** Only a read of the file shows that.

**Test.** `TestATaskThatReadsNothingDoesNotRuleOutAPipe`, which failed first.

**Cost.** A program that never reads its standard input is started twice in each attempt that fails.
