# Bug 3535: a summary of the cluster file starved physicists' passes

**Who found it.** An independent attack on the calibration's mends.

**How it showed.** In 25 s a heavy pass beneath a summary got 59 results, and another owner's none. Nothing used a calibration.

**Cause.** The mend of bug 2306 took every pass with one group for a calibration.

**Fix.** A pass has that rank only if `newest:` names it, or the run's prompt pass has a file from a pass of its name.

**Test.** `TestWhichPassesACalibrationWaitsFor`.

**Cost.** With `last:`, the very first run's calibration has no such rank.
