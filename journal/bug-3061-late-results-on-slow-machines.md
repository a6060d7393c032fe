# Bug 3061: results are late on machines with little to spare (open)

**Who found it.** An independent search of 6,000 new seeds had four such failures. It showed again when random schedules were given machines of 1.9 to 2.3 times the data rate.

**How it showed.** In the simulation, a result came 68 to 76 s after its frame's close, against a deadline of 60 s, with little or none of that time excused.

**Cause.** It has not been traced.

**Test.** `TestMachinesWithLittleToSpareKeepThePromises` is expected to fail for some seeds. Each of those must keep every promise with three times the deadline.

**On busy disks.** The schedule of `TestTheRefusalsOfAFullBufferOnBusyDisksEnd` shows it too, since `abdede5a`, which changed only the handling of cluster files and so the timing.
In 24 timings, the latest result came after 30 to 57 s at `cc2766bd`, and after 28 to 63 s since, of which two were late. In the one that was traced, the frame waited 31 s for its first store, while later frames went ahead of it.
