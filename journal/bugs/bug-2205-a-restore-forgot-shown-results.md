# Bug 2205: a restore succeeded without results that had been shown

**Who found it.** An independent test of the limits that the project admitted. It was part of [810](../backup-quorum.md).

**How it showed.** The ledger was lost and the keepers restarted. Of the two stores with the newest backups, one was empty and one had an old disk. `ledger recover` exited 0, and 8 of 14 frames got a second result.

**Cause.** A keeper knew its last stored backup only in memory, and a store's old disk vouches for itself.

**Fix.** A keeper notes each stored backup on its own disk before it shows what is in it. A restore whose chain does not reach a keeper's note is refused.
The note only ever adds a doubt, since the keeper's disk may be old too. Readers wait half a second for it at most, because a keeper's hung disk must not hide results.

Refusing whenever one store was emptied and a keeper has no note was rejected. That is one machine lost with the ledger, which a restore promises to outlast.

**Test.** `TestAKeeperThatRestartsKnowsThatItsLastBackupIsMissing`.

**Cost.** Two syncs on the keeper's disk for each backup, before its results are shown.

**Left.** If the keeper's disk was lost, old or hung as well, nobody knows of the missing backup. That remains of 810.
