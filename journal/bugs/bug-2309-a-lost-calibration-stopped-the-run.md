# Bug 2309: a lost calibration stopped all later prompt results

**Who found it.** An independent check of a recorded history.

**How it showed.** A site lost its link, made a rolling calibration, and was destroyed. None of 116 later frames got a result.

**Cause.** The ledger's choice was final. Later calibrations needed the results that waited, and a redo gave other bytes.

**Fix.** The ledger can withdraw an output that no answering store has. Prompt tasks wait for it as long as for an unknown frame, and redos until it is lost. They then read the output before. Each lease and result says which withdrawn outputs it skipped, so an attempt that was under way at the withdrawal still names the file that it read. Bugs 3531 and 3532 narrowed this rule.

Taking only what both sites have was rejected, since a cut would then stop the loop. So was recording at the withdrawal which tasks had results: every commit would need a fence against it.

**Test.** `TestFramesGoBackBeforeAWithdrawnCalibrationAndResultsKeepTheirOwn` and `TestFramesGoOnWhenTheirCalibrationIsDestroyed`.

**Cost.** A result that skipped an output has a few bytes more. Its span has two calibrations, and `pass show` says so.

**The promise.** "Each choice is the same on every attempt", "each span gets the calibration of the span before" and "a redo gets the same files" cannot hold of bytes that nobody has, and stood against each frame's result. They keep their letter unless an output is withdrawn. What they protect is kept even then: a task has one result, which names the very file that it read, and that was the newest whole one within reach.
