# Bug 2602: bundles from before the calibration were taken for another run's

**Found by** an independent test of the archive.

**How it showed.** A run was archived before its calibration was ready, and again later. `run restore` of all four bundles exited 2.

**The cause.** All of two descriptions had to be equal, and the earlier lacks the files that were chosen since.

**The mend.** A run is known by its cluster, number and opening, and the description with the most chosen files stands. A version in the index was rejected, since bundles in archives have none.

**The test.** `TestBundlesFromBeforeTheCalibrationAreOfTheSameRun`.

**The cost.** None.
