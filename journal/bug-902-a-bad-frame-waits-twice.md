# Bug 902: a bad frame with a false output waits twice (open)

An independent review found it in the mend of [bug 901](bug-901-a-bad-frame-with-a-false-output.md), in the dispatcher's own test world.

**How it shows.** Of 64 variants of that bug's story, 18 had the frame's result after its deadline of 15 minutes, by up to 23 s. No result was wrong.

**Cause.** The frame waits for half of `deadline` with the deferred ones, fails again, and then waits for a second half, since `outwaited` in dispatch/breakdown.go counts from its last failure.

**A mend was tried, and is not in the code.** Counting from `created`, as deferred frames do, gave all 64 their results within ten minutes. It has not been through the simulation.
It would also free a long task at once while a speculative attempt runs, so it should count only attempts that have finished.

**Test.** `TestABadFrameWithFalseOutputsHasItsResultInTime` is expected to fail.
