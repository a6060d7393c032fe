# Bug 886: one site failed sound frames

An independent tester found it.

**How it showed.** From frame 100 on, the program failed at Corbel alone, as if its copy of a database were stale. Ridgeway was sound and mostly idle. A third of the new frames were committed as failed.

**Cause.** A keeper with three workers gave a frame all its strikes. Its workers proved themselves on old frames, and the other site's successes proved the program.

**Fix.** A keeper leaves the third attempt to others until its own workers have succeeded as far on as the frame, or as far as any have (`lagsBehind`).
The keeper that has got furthest never waits, and no other waits for more than a quarter of `deadline`. Every other canary is the newest good frame, so a sound keeper catches up at no cost.
If nobody has got as far as the frame, and no other keeper is at work in the pass, the frame is offered to them once: one keeper may have been the first to claim every new frame.

**Tests.** `TestASiteThatFailsOnNewFramesLeavesThemToTheOther` failed first. `TestAFrameThatIsLeftToAnotherSiteInVainStillGetsItsResult` bounds the wait.

**Cost.** A bad frame may be tried at more keepers, and its result may come up to a quarter of `deadline` later.

**What is left.** A site that fails on some frames and succeeds on later ones still gives those their three strikes, and `TestASiteThatFailsOnOneFrameLeavesItToTheOther` is expected to fail. Two plays with real processes did not show it.
By reading, so does a site whose workers die of the new frames, or take over an eighth of `deadline` to fail on them. So does one whose frames the other site is too busy to take in time.

**What was tried.** To offer every frame that nobody has got past, even while other keepers are at work, wasted 268 attempts where `TestBadSecondsInMidRunNeedNobodyAtAnyNumberOfStreams` allows 240.
A keeper that takes over a frame counts its strikes from nothing. For the same reason, to demand that both sites fail on every frame would take five attempts, and `TestAPoisonFrameAtTheEndOfARunFailsOnThreeWorkers` demands three. That was not built.
A whole mend needs strikes that travel with the frame, in the ledger, so that the other site can make the third attempt.

**Mended later.** Strikes now travel with the frame, and the other site makes the third attempt: see [suspect failures](../suspect-failures.md). The test above is an ordinary one.
