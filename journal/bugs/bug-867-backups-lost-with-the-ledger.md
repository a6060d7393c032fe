# Bug 867: a restore is refused when a keeper's backups were lost just before the ledger (partly mended)

This has ended, and its scripts are gone: [a restarted machine proves nothing](../a-restart-proves-nothing.md).

[The quorum of stores](../backup-quorum.md) has since replaced what this entry describes, and says what is left.

An independent review found it, as a part of bug 603. The check `ledger-restore` of lab/verification met it too.

**How it showed.** A site's stores were emptied, and within a minute the ledger was lost and that site's keepers restarted. `butterfly ledger recover` then refused for good. No frame got a result until the operator gave `--accept-loss`.

**Cause.** A full backup was made only once a minute. The incremental ones that followed the loss hung on one that had been destroyed.

**Fix.** A store that starts with empty disks says so to each keeper that knew it before. That keeper makes a full backup at once, also if the ledger is already lost.
It then stores again the packs that only the ledger has, which nothing did before. If it cannot, [the restore says so](bug-908-a-restore-missed-lost-packs.md).

**Test.** `TestEmptiedStoresGetAFullBackupAtOnce` in lab/sim fails without the fix, in both its stories. `TestEmptiedStoresGetTheirBackupAndItsPacksAgain` in internal/keeper/resultdb is for the packs.
The part `disasters` of lab/verification was played again at `aa81395` with the same seed, 482617, and every check held.

**Cost.** Each keeper makes one more full backup for each store that is emptied, or fewer if they return together. A store's first answer has one more field.

**Still open.** The refusal errs on the safe side in both cases.

- The keeper restarts or is destroyed, and the ledger is lost, before the emptied stores are back. Since [bug 810](bug-810-recover-misses-lost-backups.md)'s second fix, one of its site's first two stores is enough for that.
  A restore cannot tell whether the destroyed backups held more than those that are left. For a keeper that was destroyed no mend is possible, since nothing is left that knows what it showed.
  One that only restarted could note each backup on its own disk before it shows anything. That was not tried: every result would wait for that disk, and an old disk would pass for the truth.
- A store that returns with an old disk, and not an empty one, waits up to a minute for its full backup. No mend was tried.

`TestALedgerThatIsLostBetweenASitesStoresAndItsKeepers` is expected to fail, and so is any random schedule that ends in this refusal after a store was damaged.
Such a schedule is played again with an outage in the place of the loss, and must then keep every promise.
