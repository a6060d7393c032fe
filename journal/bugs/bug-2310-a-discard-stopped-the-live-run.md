# Bug 2310: discarding a rolling calibration stopped the live run

**Who found it.** An independent check of a recorded history.

**How it showed.** An admin discarded the calibration that the prompt pass followed. None of the 128 later frames got a result.

**Cause.** A discard's guard counted only a pass's `input` as reading.

**Fix.** `Pass.Follows` names the input and the rolling files, and both of a discard's guards go by it. Other files are copied as a pass begins, so a discard cannot take them away.

**Test.** `TestTheCalibrationThatALiveRunFollowsCannotBeDiscarded`.

**Cost.** None.

**Left.** A discard can still race with a new reader (2328), and a calibration can be lost with its site (2309).
