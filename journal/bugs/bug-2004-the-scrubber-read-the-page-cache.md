# Bug 2004: the scrubber read small copies from the page cache

**Found by** an independent test of the core, which rotted bytes on the device under a mounted filesystem. The entry of bug 1711 had admitted the cached reads.

**How it showed.** Five periods found 0 of 20 rotten copies of 20 kB, and the loss of the other site then took all 20. The scrubber deleted 10 of 10 sound twins of rotten copies.
Copies that `verify` had set aside were taken back as sound.

**Cause.** A copy under 64 KiB is read through the page cache. The scrubber and the retrial of a suspect both used that read, and then vouched for the device.

**Mend.** Both read past the cache, so the removal of a twin and a rebuild's check of a known suspect do too.
A relative was in `tune`, which asked for `O_DIRECT` and `O_NOATIME` in one call. The kernel refuses the second to anybody but the file's owner, and then granted neither.
The other relatives vouched for a copy with no read at all: see [bug 3142](bug-3142-a-listing-vouched-for-a-copy.md).

We did not mend a rotten copy from the cache's right bytes. They go to `damaged/`, and repair brings a copy that lies on other sectors.

**Tests.** `TestTheScrubberFindsRotBeneathThePageCacheAndKeepsTheSoundTwin` and `TestThePageCacheDoesNotVouchForASuspect` failed before.

**Cost.** One read of the device for each small copy in each round, where the kernel used to read ahead. A disk with a hundred million copies makes 77 such reads a second at the default period. We did not measure it.
