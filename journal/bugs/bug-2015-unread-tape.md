# Bug 2015: frames were evicted on bundles that nobody had read

**Found by** an independent test of the archive.

**How it showed.** Both tapes spoiled a run, and kept no copy on disk. It was evicted after no read, and all 20 frames were gone.

**The cause.** Bundles were read back only at the eviction, and only if they were still on disk.

**The mend.** Each file is read back as soon as it is sent, and the record says so. An eviction stages every bundle of a stream whose record does not, such as one that the last release copied. The first scrub does so for those that it evicted. A copy on disk says nothing of that on tape, so one bundle of each stream is staged in any case, and if it is bad all the others are. Staging every bundle at every eviction was rejected: it would read the whole run from tape while the stores fill.

The sample first let newer runs be evicted while the oldest awaited the tape, so those now wait behind it. A deletion, too, needs the bundles in a site's archive to have been read back.

**The test.** `TestNothingIsEvictedToATapeThatSpoilsIt`, `TestNoNewerRunIsEvictedWhileTheOldestAwaitsTheTape` and `TestNoRunIsDeletedOnBundlesThatWereNeverRead`.

**The cost.** An archive that keeps files on disk is read twice and not once: 48 reads of 24 bundles. An eviction waits for one staged bundle a stream, unless the stores are over 90% full.

The sample left [bug 3123](bug-3123-tape-was-only-sampled.md), whose mend stages every bundle after all.
