# Bug 2225: the forecast of room counted on a stuck archive

**Found by** an independent test of the archive.

**How it showed.** With the archives refusing, `status` forecast 84 s of room. The stores were full in 19 s.

**The cause.** Archived bytes counted as free, though evicting them needs the archive's answer.

**The mend.** Nothing is reported as evictable while archiving is stuck. The same case then forecast 16 s, and the stores were full in 14 s.

**The test.** `TestNoRoomIsExpectedOfAStuckArchive`.

**The cost.** The forecast is too short if only one run is stuck.
