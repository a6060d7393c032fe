# Bug 2211: the archive kept a replaced output unmarked

**Found by** an independent test of the archive.

**How it showed.** A task ran without a lost frame, which then came. After the redo the pass's one bundle still had the short output.

**The cause.** A pass was due only when its count of results changed.

**The mend.** The record has a checksum of the run's counts of frames, the pass's, and its redos'. A digest of the bundles' names would be exact, but a keeper would have to read every result of a year to compare it. The scrub does that once in its period.

**The test.** `TestTheArchiveLearnsThatAnOutputIsIncomplete`.

**The cost.** After the upgrade each archived pass is gone through once.
