# Bug 3123: an eviction read only one bundle of each stream from tape

**Who found it.** The mend of [bug 2015](bug-2015-unread-tape.md) left it.

**How it showed.** A run's bundles were only on tape, and it was evicted while some of them had never been read from there. A tape that had spoiled those would have gone unnoticed until a recall.

**Cause.** The eviction staged a sample, for fear that the stores would fill while the tape read a whole run.

**Mend.** It stages and reads every bundle. That fear had already been met otherwise: stores that are over 90% full do not wait for the tape. They must not, since a refused frame is lost for certain, and these bundles were read back once and are in the other site's care too.
A bundle that is still on the archive's disk is read from there, since the Tape REST API has no way to ask for the other copy.

**Test.** `TestATapeThatSpoilsOnlySomeBundlesIsNoticed`.

**Cost.** The tape reads each run once. If it reads more slowly than runs are taken, the stores stay near 90% and not at `evict_above`.
