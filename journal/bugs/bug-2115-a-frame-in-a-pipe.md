# Bug 2115: a program could not measure its frame

**How it showed.** An independent test of ordinary programs found it. A C++ program took its frame's size from `fseek` and `ftell`. It passed the manual's trial, `reco < frame > output`, and under a worker all 20 outputs were 0.

**Cause.** The trial gives files, and the worker gave pipes. Standard output had the same fault: a program that went back to fill in its header gave `????bodyhead` for `headbody`.

**Mend.** A process for one frame gets a file in memory, which is open only for reading. It is a copy, so no program can see the worker's memory change.

Standard output stays a pipe until the program seeks, truncates or writes at an offset there. The tracer sees that call before it fails. The task is then run again with a file, and so are that build's later ones.

| Rejected | Why |
|---|---|
| Standard output is always a file | `echo a; echo b >/dev/stdout` works today, and would silently lose its first line. A runaway program would fill scratch, where the pipe stops it at `max_output` |
| Fail a program that seeks in the pipe | Many try a seek, and rightly do without |
| The frame in a file on scratch | Programs that need no disk today would need room and its bandwidth |
| Reuse the memory file | A process that outlives its task would read the next task's frame |

**Test.** `TestAProgramGivesWhatItGivesByHand` runs a table of programs by hand and in each convention. Four of its rows failed first.
The test of bug 1582 now has a resident program too, since only those are still lent pages.

**Cost.** By `BenchmarkFrameOnStandardInput`, a task that only reads a frame of 50 MB took 28 to 40 ms, and now takes 68 to 79 ms (three runs each, three cores of a shared machine). The frame is in memory twice. Resident and shared programs pay nothing.

**Later.** It left [bug 3181](bug-3181-a-seek-went-unnoticed.md).
