# Bug 902: a bad frame with a false output waited twice

An independent review found it in the mend of [bug 901](bug-901-a-bad-frame-with-a-false-output.md), in the dispatcher's own test world.

**How it showed.** Of 64 variants of that bug's story, 18 had the frame's result after its deadline of 15 minutes, by up to 23 s. No result was wrong.

**Cause.** The frame waited for half of `deadline` with the deferred ones, failed again, and then waited for a second half, since `outwaited` in dispatch/breakdown.go counted from its last failure.

**Fix.** A frame with a finished attempt counts its wait from when it was taken up, as deferred frames do. All 64 variants now have their results within eight minutes.

**Rejected.** Counting so for every frame would free a long task at once while a speculative attempt runs. Such a frame still counts from its last failure.

**Test.** `TestABadFrameWithFalseOutputsHasItsResultInTime` failed first. It also requires that the failure comes no sooner than half of `deadline`. The case was not played with real processes.

**Cost.** None beyond that of bug 504.
