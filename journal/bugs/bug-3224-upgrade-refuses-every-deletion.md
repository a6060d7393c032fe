# Bug 3224: after the upgrade, a file with `archive` and `retention` had every deletion refused (mended)

**Who found it.** An independent attack on the mends of the map.

**How it showed.** `run delete` said that a keeper's file named another archive than the map, though they were one file.

**The cause.** The ledger had that keeper's demand in the words of the earlier release, which left `retention` out.

**The mend.** A keeper whose file is the map's demands nothing of its own.

**The test** is `TestAKeeperWithTheMapsFileDemandsNoMoreThanTheMap`.

**The cost.** None.
