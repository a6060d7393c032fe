# Bug 3061: results are late on machines with little to spare (open)

**Who found it.** An independent search of 6,000 new seeds had four such failures. It showed again when random schedules were given machines of 1.9 to 2.3 times the data rate.

**How it showed.** In the simulation, a result came 68 to 76 s after its frame's close, against a deadline of 60 s, with little or none of that time excused.

**One cause is mended.** A keeper chose the frames of which it is the first choice before all others. So a few frames that their first choice lacked waited for as long as there was any backlog.
They now go first once they have been passed over for a while. `TestAFrameThatItsFirstChoiceLeavesIsNotPassedOverForGood` fails without that.

**What is left.** Two of the thirty schedules still have a late result. In one that was traced, a pinned frame reached no store until 47 s after a cut had ended, since pins give way in a crowded buffer for two thirds of the deadline.

The README once listed this as 3122 too, a number that had no entry and no case of its own.

**Test.** `TestMachinesWithLittleToSpareKeepThePromises` is expected to fail for some seeds. Each of those must keep every promise with three times the deadline.

**On busy disks.** The schedule of `TestTheRefusalsOfAFullBufferOnBusyDisksEnd` shows it too, since `abdede5a`, which changed only the handling of cluster files and so the timing.
In 24 timings, the latest result came after 30 to 57 s at `cc2766bd`, and after 28 to 63 s since, of which two were late. In the one that was traced, the frame waited 31 s for its first store, while later frames went ahead of it.
With the mends of this bug and of bugs 1637, 3062 and 3063, the latest of 30 timings came after 40 s, where it was 76 s before. That test has no excuse now.

`TestResultsAreOnTimeWhileASiteCatchesUpOnSlowMachines` is a shorter case, and is expected to fail. Its only fault cuts one site off for 35 s. Five of nine such schedules had a late result, on machines of 1.9 to 2.4 times the data rate.
