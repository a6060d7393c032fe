# Bug 3701: the calibration of a run that a cut-off site opened was skipped in silence

**Who found it.** An independent check of a recorded history.

**How it showed.** Run 2 was opened and ended at Corbel, which was cut off. Run 3 was opened at Ridgeway, and at once took run 1's calibration, with no note.

**Cause.** Frames of a run that nobody was known to have opened counted as strays. `last:` allowed for an opening at the silent site, and `newest:` did not.

**Mend.** Both go by one test. While the other site cannot be heard, such a run has an unfinished calibration, so the next waits for it, and says so if it goes on without.

**Test.** `TestARunThatTheSilentSiteMayHaveOpenedIsNotSkippedInSilence`.

**Cost.** Beside a dark site, real strays make the next run wait for `calibration_wait`.
