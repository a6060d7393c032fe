# The scheduler of copies

**Problem.** At 3.6 GB/s the testbed stayed overloaded after its faults had ended. The simulation could not show that, because a store's machine had no limit and reads cost nothing.
It now has `MachineSpeed` and `PacedReads`. Both judges also check that extra copies stop after the last fault, and that the debt falls, since the worst stuck state refuses no frame at all.

**How we know.** `TestNoOverloadOutlastsItsCause` has four stories, each with 12 streams of 50 MB frames on four stores a site. Usual running needs machines of 1.63 times the data rate, and disks of 1.08, or 1.63 if reads count.
All four stick, and are expected to fail. In two, a frame that closes 31 or 45 s after the last fault still gets an extra copy. In the others the debt grows in 30 s from 123 s of data to 161, and from 68 to 80.

**Cause.** Each site is first for half of the streams. When both lag, both make extra copies, and a frame then costs each site's machines 2.08 or 2.63 in place of 1.63.
