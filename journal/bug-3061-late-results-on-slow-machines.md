# Bug 3061: results are late on machines with little to spare (open)

**Who found it.** An independent search of 6,000 new seeds had four such failures. It showed again when random schedules were given machines of 1.9 to 2.3 times the data rate.

**How it showed.** In the simulation, a result came 68 to 76 s after its frame's close, against a deadline of 60 s, with little or none of that time excused.

**Cause.** It has not been traced.

**Test.** `TestMachinesWithLittleToSpareKeepThePromises` is expected to fail for some seeds. Each of those must keep every promise with three times the deadline.
