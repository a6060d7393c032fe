# Bug 3249: a pass could no longer choose another's outputs by their numbers

**Who found it.** An independent test of the mend of [2119](bug-2119-a-sample-took-every-frame.md), which had brought it in.

**How it showed.** `--input tens --frames 10` was refused, though its task reads just the output that is known as frame 10.

**Cause.** The choice was compared with raw frames, and not with the pass's own inputs.

**Fix.** An input whose first frame is chosen counts as chosen whole.

**Test.** `TestAPassReadsNoMoreThanWasChosen`.

**Cost.** None.
