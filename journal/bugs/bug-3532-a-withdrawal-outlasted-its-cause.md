# Bug 3532: a withdrawal outlasted its cause

**Who found it.** An independent attack on the calibration's mends.

**How it showed.** A calibration came back with its site. A redo of frames that were made with it still got an older one.

**Cause.** The mend of bug 2309 withdrew an output for ever.

**Fix.** An output that is at both sites again is reinstated. Making redos wait until it is lost was rejected: a destroyed site may be silent for weeks, and its outputs must be made again meanwhile.

**Test.** `TestACalibrationThatIsBackServesItsFramesAgain`.

**Cost.** A redo gets the calibration that is in force then, which is not its first result's if a withdrawal began or ended between them.
