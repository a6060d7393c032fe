# Bug 2306: reprocessing starved the calibration

**Who found it.** An independent test of physicists' programs.

**How it showed.** A pass of long tasks filled the idle slots. Runs 2, 3 and 4 all used run 1's calibration, which takes milliseconds to make.

**Cause.** The cluster file's passes ranked with all reprocessing, so they could neither use the headroom nor stop an attempt.

**Fix.** An urgent run's calibrations rank just below its prompt pass. They may use half of the headroom, and stop lower attempts as a prompt pass does. A calibration includes all that it reads, and their redos. At first any of the cluster file's passes with one group counted as one, which was bug 3535.

Going by `newest:` alone was rejected, since `last:` names a calibration only once it is needed. The prompt pass's own rank was rejected too: a heavy input of the calibration could then make live frames late.

**Test.** `TestAPassOfLongTasksDoesNotStarveTheCalibration` and `TestWhichPassesACalibrationWaitsFor`.

**Cost.** A physicist's attempt may be stopped for a calibration.

**The promise.** "Owners share the slots that prompt passes leave" and "later passes share equally" stood against the calibration's loop, which cannot lag. The live run's prompt pass still goes first. Only a calibration that is in use goes before the owners, who share all the rest as before.
