# Bug 2007: frames were evicted to an archive that had just been removed

**Found by** an independent test of what the journal had admitted.

**How it showed.** A file without `retention` was applied during an eviction, with no `--give-up`. Both sites dropped the run, and none of its 20 frames could be read.

**The cause.** The eviction's record did not depend on the map, and the map's check saw only finished evictions.

**The mend.** Every write of a run's record now holds only if the ledger's map is the one that its step saw, and the archive's steps refuse a place that this map does not name. A new map can be given a premise, and is then written only if no run's record has changed since that was checked. A store also refuses to evict to a place that its own map does not name. Cancelling the chore when the map changes is done too, but alone it would leave a window.

**The test.** `TestAMapAndARunsRecordEachCommitWithTheOtherAsItWasRead` and `TestNothingIsEvictedToAnArchiveThatWasReplacedMeanwhile`.

**The cost.** One more comparison in each write of a run's record.
