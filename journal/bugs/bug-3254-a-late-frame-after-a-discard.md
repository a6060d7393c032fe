# Bug 3254: after its calibration was discarded, a late frame got no prompt result

**Who found it.** An independent test of the mend of [2310](bug-2310-a-discard-stopped-the-live-run.md).

**How it showed.** A run's passes finished, and its rolling calibration was discarded. A frame then came late, and the prompt pass stalled for good.

**Cause.** The discard took a complete pass for one that will never have another task.

**Fix.** What the prompt pass follows goes only with its run, like that pass's own outputs.

**Test.** `TestTheCalibrationThatALiveRunFollowsCannotBeDiscarded`.

**Cost.** Those outputs' room is not given back before then.
