# Bug 3533: a doubt stopped at a rolling calibration

**Who found it.** An independent attack on the calibration's mends.

**How it showed.** Run 2's calibration rested on a frame with two contents, through run 1's earlier spans. `wait 2` exited 0.

**Cause.** Soundness followed rolling files, and doubts did not.

**Fix.** A task has the doubt if such a frame went into a calibration that it, or its inputs, were given. That follows from the ledger's choices, with no look-up.

**Test.** `TestAnOutputGoesIntoAllLaterFilesOnlyThroughThePromptPass`.

**Cost.** Later calibrations of that run are skipped until the doubt is accepted.
