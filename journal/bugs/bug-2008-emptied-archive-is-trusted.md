# Bug 2008: a rebuilt site's empty archive was taken to have its runs

**Found by** an independent test of the archive.

**How it showed.** Corbel was destroyed with its archive, and rebuilt. A minute after `Both sites are up to date` it had none of an evicted run's 20 frames.

**The cause.** An archive was known by its address alone, and its missing mark was written again in silence.

**The mend.** An archive gets a random identity, in the name of a file, and each stream's record has the identity under which it was proven. Every chore looks for it first, and so does an idle keeper every 16 s. A stream whose identity is gone is audited before anything else is done with it. A number within the mark was rejected, since reading it could need a recall from tape.

**The test.** `TestOnlyTheArchiveThatWasGivenTheFramesVouchesForThem`.

**The cost.** Three HEAD requests every 16 s. After the upgrade each archived stream is audited once.
