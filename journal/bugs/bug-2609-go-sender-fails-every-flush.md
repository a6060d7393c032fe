# Bug 2609: one loss failed every later flush

**How it showed.** An independent test of what the journal had admitted found it. Run 2 was saved, and its flush gave the loss of run 1's frame.

**Cause.** `Flush` never cleared its error.

**Mend.** It returns an `UnsentError` with the frames' bytes, once.

**Test.** `TestAFlushHandsALostFrameBackOnce`.

**Cost.** None.
