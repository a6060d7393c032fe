# Bug 3123: an eviction read only one bundle of each stream from tape (open in part)

*What was left of this is mended in [a copy goes only on proof](../a-copy-goes-on-proof.md).*

**Who found it.** The mend of [bug 2015](bug-2015-unread-tape.md) left it.

**How it showed.** A run's bundles were only on tape, and it was evicted while some of them had never been read from there. A tape that had spoiled those would have gone unnoticed until a recall.

**Cause.** The eviction staged a sample, for fear that the stores would fill while the tape read a whole run.

**Mend.** It stages and reads every bundle. That fear had already been met otherwise: stores that are over 90% full do not wait for the tape. They must not, since a refused frame is lost for certain, and these bundles were read back once and are in the other site's care too.
A bundle that is still on the archive's disk is read from there, since the Tape REST API has no way to ask for the other copy.

**What is left.** A deletion does not wait for the tape. We tried to have its check stage every bundle that is not on disk, and `archive/delete_does_not_read_the_tape.py` then held.
But that brought [bug 3724](bug-3724-a-cold-run-could-not-be-deleted.md) back: `TestARunInColdS3IsDeletedWithoutARestore` failed. Every deletion of an old run would be refused until both archives had the whole run on disk at once. So it was taken back.
To read the tapes during the grace, and hold the purge for that, would spare the wait. It needs a new state in the run's record, and was not built.

**Test.** `TestATapeThatSpoilsOnlySomeBundlesIsNoticed`.

**Cost.** The tape reads each run once. If it reads more slowly than runs are taken, the stores stay near 90% and not at `evict_above`.
