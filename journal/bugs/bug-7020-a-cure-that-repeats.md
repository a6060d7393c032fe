# Bug 7020: under a cancelled pass, a rolling calibration's cure repeats for ever (open)

**Who found it.** An independent test of [bug 3947](bug-3947-a-cure-that-cannot-finish.md)'s mend.

**How it shows.** Each span of run 1 has the calibration of the span before. A lost frame of an early span turns up, and the prompt pass is cancelled before it has that result. Later runs are rightly called incomplete.
Their cure is a redo of run 1's next span. It succeeds and changes nothing, so the same cure is printed again. A redo with `--file` is refused. No result is called whole wrongly, but those runs cannot become whole.
Before the mend of 3947, the cure was a redo that never finished. If the frame is in the last span, the cure now works.

**Cause.** The first calibration is incurable, so it has nothing above it to redo, and the tasks that had it are named instead. Their redo is given the same calibration. Only a pass's fixed files can be replaced, and nothing passes "incurable" down a rolling chain.

**A partial mend** is [this patch](bug-7020-a-cure-that-repeats.patch), which applies to 115e2b5f. It calls a calibration incurable if the redo that it awaits would be given an incurable one. On real processes, later runs then became whole with `--file`, behind chains of 2 and of 15 spans.
Run 1's own results still name the useless redo. The patch has no unit test and was not simulated, and it came too late for 0.2.0.

**Test.** `scripts/known-bugs 7020`. Its control resumes the pass, and run 2 is whole after three cures.
