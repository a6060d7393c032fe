# Bug 2229: a second restore forgot a distrust

**Who found it.** An independent test of disasters.

**How it showed.** After a second restore, 6 of 6 results of a distrusted worker counted as sound again.

**Cause.** A result's or a distrust's `Place` begins with the number of ledgers before its own. A restore read the backups without that number, and so placed the second ledger's writes among the first's.

**Fix.** The restore's mirror is given the backup's origin before anything else.

**Test.** `TestADistrustKeepsItsPlaceThroughASecondRestore`.

**Cost.** None.
