# Bug 2307: restarted keepers never began a calibrated run

**Who found it.** An independent test of the guards and limits.

**How it showed.** After 400 chained runs, keepers were restarted beside slow stores. The next run's prompt pass never began.

**Cause.** Choosing a calibration had 5 s. Judging it descended through every earlier run, reading packs, and kept nothing until it reached the first.

**Fix.** The choice has no time limit, keepers judge the live run's files in the background, and they leave [proofs](../verdicts-and-their-premises.md) in the ledger.

**Test.** `TestARunsCalibrationCostsNoMoreAfterAYearOfRuns` counts look-ups over 730 runs, also after a restart.

**Cost.** One or two small keys in the ledger for each run.
