# Bug 3346: a frame in a file could not be polled, and had a time

**Who found it.** An independent test of the upgrade.

**How it showed.** A program that read its frame with asyncio failed on every frame. And `gzip -c` gave other bytes for each attempt at one frame.

**Cause.** Since the mend of bug 2115, standard input is a file. epoll takes no file, and gzip stores a file's time.

**Mend.** The file has a fixed time. A process that exits with an error before anything has read that file is tried again with a pipe, unless its build has ever read one. If it then reads and succeeds, the build keeps the pipe.

The first failure may have been chance, so a pipe must mislead nobody. The tracer gives it the frame's size and position. A process that seeks in it, or opens it anew after reading, is repeated, and its build gets files for good.
A program that cannot be traced always gets the file, as in the trial by hand.

**Rejected.** To wait for a refused `epoll_ctl`: asyncio and `[ -p /dev/stdin ]` only ask for the file's type, as every runtime does. To go by asyncio's message would help no other program.

**Tests.** `TestAFrameHasOneTime` and `TestAProgramThatTakesOnlyAPipeGetsOne` failed first. `TestAPipeMisleadsNoProgramThatFailedByChance` guards the other side.

**Cost.** One call for each task that has a process of its own. A program that fails without ever reading a frame is started twice in each attempt.
