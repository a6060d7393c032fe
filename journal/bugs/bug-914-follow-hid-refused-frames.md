# Bug 914: `send --follow` said nothing of refused frames

An independent tester found it.

**How it showed.** A buffer was full, and refused three frames for good. The catalog had them as lost, but the follower named only the frames that were durable, and exited 1 when it was interrupted.

**Cause.** `send` reported refusals only if it had no other error, and a follower always ends with one.

**Fix.** It warns of each refused frame at once. However it ends, its error names them all, and it exits 6 unless it ended because nothing answered.

**Test.** `TestAnInterruptedSendNamesItsRefusedFrames`, which failed first.

**Cost.** None.
