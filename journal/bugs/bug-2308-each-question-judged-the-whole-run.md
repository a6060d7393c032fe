# Bug 2308: each question judged the whole live run again

**Who found it.** An independent test of the guards and limits.

**How it showed.** With a rolling calibration, a GET took 0.12 s at 5,508 results, and 1.7 s at 20,446. Beyond 5 s, calibrations were passed over.

**Cause.** Any new result of a run outdated all verdicts that rested on it, and a timeout counted as a verdict.

**Fix.** A verdict is kept with [its premises](../verdicts-and-their-premises.md). A calibration that could not be judged is tried again, and is passed over only once frames have waited for `calibration_wait`.

**Test.** `TestACalibrationOfEachMinuteCostsNoMoreAfterTenHours` counts look-ups and allocations over 600 spans. `TestNeitherMemoryNorAProofOutlivesItsPremises` guards the other side.

**Cost.** The view notes which runs it has touched, in a map.
