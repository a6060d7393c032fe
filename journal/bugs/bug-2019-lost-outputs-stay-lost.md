# Bug 2019: outputs that an archive lost were never copied again

**Found by** an independent test of the archive.

**How it showed.** The archive lost a run. Its raw bundles were copied again, and neither of its two bundles of outputs. This was bug 1750 too.

**The cause.** The scrub went through evicted raw streams only.

**The mend.** It goes through every archived stream, evicted or not, and delivers the named passes' bundles again. `verify` of an evicted run does so too. Outputs got no manifest, since their bundles follow from the ledger.

**The test.** `TestTheScrubReplacesAllThatIsLostAndSaysWhenItCannot`.

**The cost.** Each scrub lays out the outputs' bundles again.
