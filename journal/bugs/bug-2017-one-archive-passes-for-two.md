# Bug 2017: one archive passed for both sites'

**Found by** an independent test of the archive.

**How it showed.** Corbel's archive was moved to another name of Ridgeway's. `verify` said that each site's archive had the frames.

**The cause.** Only a copy looked for the other site's mark. An audit adopted any place that had the files.

**The mend.** What an archive has counts only once it is known to be the site's own. What it lacks counts in any case. A stream that was moved to the other site's archive is recorded as lacking, so it is repaired.

**The test.** `TestOnlyTheArchiveThatWasGivenTheFramesVouchesForThem`.

**The cost.** An audit writes the marks into a new archive.
