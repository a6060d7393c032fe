# Bug 4081: a wide later pass waits for the live run's end beside an idle worker

**Ended:** see [placing tasks](../placing-tasks.md).

**Who found it.** A reading of the documents against the promises. The manual had it as a rule, but every pass is promised its results within 15 minutes if a site has capacity.

**How it shows.** Each site has one worker of eight slots, and the live run has one stream. A later pass whose program takes eight slots has no result in 15 minutes. It goes on once the detector stops.

**Cause.** By reading: each keeper keeps a tenth of its own slots free for the live run, so it never gives away its only worker, though the other site's could do all the live work. It takes a program that is nearly as wide as all of a keeper's slots.

**No mend was tried.** The keepers would have to agree on where the free tenth is kept.

**Test.** `TestAWidePassGetsResultsBesideALiveRunThatLeavesAWorkerIdle` is expected to fail.
