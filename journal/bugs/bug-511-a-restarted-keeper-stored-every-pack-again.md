# Bug 511: a restarted keeper stored every pack again before it showed a result

**How it showed.** An independent review found it. With the packs of five dark days in the ledger, a restarted keeper said that it was ready, and showed no new result for 19 to 64 s. With those of two weeks it took 188 s.

**The cause.** A backup is stored only after the packs that it names. A keeper remembered which it had stored only in memory, so its first backup copied them all again. `/readyz` did not look at backups, so a rolling restart put all of a site's keepers in that state at once.

**The mend.** The marks beside each backup say how many packs of each pass were stored before it. A keeper passes over a pack if a keeper of its own site has stored it for this same ledger, and a store of its site that is up still has it.
Neither fact would do alone: a restored ledger uses packs' names again, and a store may have been emptied since. `/readyz` now fails until the first backup is stored or has failed.
A keeper whose backups fail counts as ready, as it did, since it is needed to delete the run that fills the stores.

**What it costs, and what is left.** The marks grow by some 40 bytes for each pass that has packs in the ledger. An older build passes over those entries. A keeper is ready one backup later.
The keepers of the site that was dark do have to store all the packs that they missed. Meanwhile they show no new result, and the other site does.

**The tests.** `TestARestartedKeeperStoresOnlyThePacksThatTheStoresLack` and `TestTheFirstBackupIsPendingUntilItIsStoredOrFails`.
