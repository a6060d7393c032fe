# Bug 3462: a run whose first calibration was destroyed got no prompt results

**Who found it.** The developer, among the relatives of [bug 2309](bug-2309-a-lost-calibration-stopped-the-run.md).

**How it showed.** While the sites were apart, Corbel began run 2's prompt pass with a calibration that only it had, and was then destroyed. None of 10 frames got a result.

**Cause.** Only a rolling output could be withdrawn. The file with which a pass begins is part of its definition.

**Mend.** After the same wait as for a rolling output, a keeper chooses again, and the ledger adds that *spare* to the pass's control. Each lease and result counts the spares that it knew of, so an attempt that was under way still names the file that it read.
Redos, the next run and bundles that are made afterwards take the spare. If the new choice has the same bytes, they only become a file again. The next run no longer chooses a file that is lost.

To record a spare as the pass begins was rejected, since the redo of the lost calibration is a better one, and does not exist yet. To rewrite the definition would have made earlier results name a file that they never read.

**Test.** `TestFramesGoOnWhenTheirRunsFirstCalibrationIsDestroyed`.

**Played later.** A rolling calibration that reads `prompt` went on beside a spare, and both passes became whole when the stores returned. A run that was restored from its bundles then began with the spare.

**Cost.** Such a run has two calibrations, and `pass show` says so.
