# Bug 2112: a calibration that was made of nothing was taken

**Who found it.** An independent test of physicists' programs.

**How it showed.** Every frame of a run was lost. With the chain of prompt, `minutes` and `calibration`, the next run took that run's empty calibration.

**Cause.** `Calibration` asked only whether a direct input existed. The outputs of `minutes` did, since a task runs even if all its inputs are lost.

**Fix.** It follows the inputs down, through replacements too, until it finds a raw frame. Rolling calibrations use the same function.

**Test.** `TestACalibrationWithNoFrameBeneathItsChainIsPassedOver`.

**Cost.** One more result is looked up for each gathering pass of the chain. Only for a run with no frame are they all read.
