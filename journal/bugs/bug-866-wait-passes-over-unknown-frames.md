# Bug 866: `wait` passed over frames that nobody had accounted for

**How it showed.** An independent tester found it. A buffer was out of reach as a run ended, with six frames that it had acknowledged. The grouped prompt tasks did without them, and `wait` exited 0 with "0 frames lost". It exited 3 once the buffer was back.

**Cause.** A pass was complete once each task had a result. A result is marked only when an input that it lacks turns up, and a frame is counted as lost only with a loss record. Nothing spoke of the frames between the two.

**Fix.** A pass with groups, a span or an input is not complete while a frame that goes into it, directly or through a chain, has neither turned up nor been lost (`progress` in keeper/passes.go).
"Turned up" is the very set that marks results, so no frame falls between the two rules. Every command and client goes by the pass's state, so none of them changed.

**Test.** `TestAPassIsNotCompleteWhileAFrameThatItDidWithoutIsUnknown`, in lab/e2e.

**Cost.** Results come as soon as before. But `wait` and followers now wait for a dead buffer, and `last:calibration` is refused as not ready meanwhile, as they always did after a pass with a task for each frame.
The rule does not look at each result, so it also holds a pass back for a frame that was processed and is now only at a silent store, without having been saved.
An independent tester found that the cost is wider than a dead buffer. With a site dark and one frame never sent, a chain on a grouped prompt pass stays incomplete until that site returns, even past `store_grace`.
`run start --file g=last:cal` exits 3 meanwhile, where it used to open the run. The README's known issues have this, and `scripts/known-bugs 866` shows it.

**What it leaves.** One output, fetched or named by its path, is given as before. Its result counts what it lacks in `missing`, and it and all that rests on it are marked if a frame turns up.

**Since then,** [one rule for denials](../one-rule-for-denials.md) has mended what was left open here, and its script has become a test.
