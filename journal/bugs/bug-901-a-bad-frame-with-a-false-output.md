# Bug 901: a bad frame with an output that could not be committed got no result

The simulation found it, in seeds 13 and 130 of `TestCommands`, after the mend of [bug 504](bug-504-bad-last-frames.md).

**How it showed.** A program failed on most frames, and a lying worker said that it had an output for some of the last. Those frames had no result three minutes into the calm, and their pass said `running`.

**Cause.** Such a frame still has an attempt, so it was never deferred, and the limit on a frame's wait counted only for deferred frames.
Before that mend the other frames stayed deferred, the pass stalled, and the simulated operator freed them all.

**Fix.** A frame that cannot be deferred goes on once it has itself waited for half of `deadline`.

**Test.** `TestABadFrameWithAnOutputThatCannotBeCommittedGetsItsResult` failed first, and both seeds now pass.

**Cost.** None beyond that of bug 504.
