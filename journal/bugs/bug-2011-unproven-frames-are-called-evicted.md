# Bug 2011: frames were called evicted with no proof

**Found by** an independent test of what the journal had admitted.

**How it showed.** An archive had lost a run's bundles, and a store died before the eviction. All 48 frames were called evicted, and 16 were nowhere at that site.

**The cause.** Only the bundles with frames on answering stores were checked, and the whole manifest was recorded.

**The mend.** An eviction examines every file of the manifest. What is lost goes on record as lacking, so that repair fetches it and it is copied again. See [the design](../archive-proofs.md).

**The test.** `TestFramesOnASilentStoreAreNotCalledEvictedUnproven`.

**The cost.** An eviction that finds a loss takes one more round.
