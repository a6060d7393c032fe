# Bug 3034: a stream that stopped early got results that nobody counted

**Who found it.** An independent test of the reading clients.

**How it showed.** A stream that the run had left out sent 4 frames of 8. A pass with `--span 4` counted one result and committed two. `RUN:PASS` gave the next run the second, which was made of no frame, and Python's `wait` never returned.

**Cause.** Tasks were made and listed up to the run's end, but counted only up to the stream's last frame.

**Fix.** Once a run has ended, a gathering pass counts its tasks by the same length as makes them.

**Test.** `TestAPassCountsEveryTaskOfAStreamThatStoppedEarly`.

**Cost.** None.
