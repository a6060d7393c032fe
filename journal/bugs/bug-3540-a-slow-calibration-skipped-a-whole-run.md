# Bug 3540: a slow calibration made a run pass over all of the last run's

**Who found it.** An independent attack on the calibration's mends.

**How it showed.** The newest calibration was slow to come. The next run took none, though its own site had the one before.

**Cause.** The mend of bug 3461 fell back on the file with which the last run had begun.

**Fix.** The search is made again, among the outputs that the keeper's own site has.

**Test.** The finder's case. There is no Go test.

**Cost.** None.
