# Bug 810: `ledger recover` did not notice that the newest backups were gone (open in part)

This has ended, and its scripts are gone: [a restarted machine proves nothing](../a-restart-proves-nothing.md).

[The quorum of stores](../backup-quorum.md) has since replaced what this entry describes, and says what is left.

**How it showed.** An independent tester found it. A store's restart had once sent a few of Ridgeway's backups to Corbel. Ridgeway later showed 10 results while Corbel's keeper was down, and then lost its stores with the ledger.
`ledger recover` exited 0, and those frames got second results.

**Cause.** Any backup by a keeper, however old, satisfied the check that it had one. What a surviving keeper knew was not compared with the backups.

**Fix.** The restore has two more doubts. One is that neither of the first two stores of a keeper's site has a backup by it, since those take its backups whenever they can.
The other is that the backups lack the last one that a keeper remembers storing. The marks that it has seen would not do for that: claims move them on and are not backed up, so nearly every restore would be refused.

**Test.** `TestAnOldBackupElsewhereDoesNotPassForTheNewest` and `TestARestoreMissesNoBackupThatAKeeperRemembers`.

**Cost.** A restore after a site's stores were lost always needs `--accept-loss`, also if the other site happens to have everything.

**Left.** A keeper remembers its last backup only while it runs. [results.md](../../docs/ledger.md#backups) says what must come together for a loss to go unnoticed.

**An independent tester.** The script that first showed it passes. A ledger that was lost twice, with all stores intact, was restored both times without `--accept-loss`.

**A second case.** A site's first store was down with older backups, the others were emptied with the ledger, and the keeper restarted. `ledger recover` exited 0, and five of eight frames got a second result.
The restore now refuses if either of the first two stores has no backup by a keeper that has made none since it started. A draining store does not count. `TestAnOldBackupAtHomeDoesNotPassForTheNewest` fails without that.

**Its cost.** Some restores that would have been whole now need `--accept-loss`. That is so if a keeper has restarted, and one of those stores was emptied just then ([bug 867](bug-867-backups-lost-with-the-ledger.md)) or never took a backup by it ([bug 865](bug-865-a-keeper-that-never-ran.md)).

**An attempt that failed.** The keeper kept the marks of its last backup in `ledger-seen`. That file is written once a second, and the script kills the keeper sooner, so it failed as before. The attempt was undone.

**Still open.** Both of the first two stores are down with older backups, and two others take the newest and are emptied. `scripts/known-bugs 810` now plays that, with the same second results, and is expected to fail.
Two mends were not tried. A keeper could sync that file before it shows a result, which would not help if its disk is lost too. Or each store could record when it began empty, and a restore could doubt any that did so after a keeper's newest backup.

## The outputs tell of lost results

One case was left: with the ledger, a keeper loses its disk, one store with its backups is emptied, and the other gets an old disk. No backup and no note then knows of the last results, but their outputs are still on other stores.

**Mend.** A store is told to keep an output only once its result is in a backup. So a restore doubts any such output that has no result. If a keeper has no note and a store is emptied, it doubts undecided outputs too, since their results may have been shown a moment before.
`TestARestoreMissesTheResultOfAnOutput` has both rules.

**Cost.** A restore beside an emptied keeper and an emptied store needs `--accept-loss` if tasks were under way.

**Why the rest has no mend.** If the outputs are also only on the lost and the old disks, or the results had none, every disk that is left is as it would be had those tasks never run. In that history the restore is whole, and has lost only one store, so it must succeed.
A run that an earlier `--accept-loss` has marked is passed over, since it has such outputs already.

**An attempt on the rest, which failed.** A second reader proposed that the restore refuse whenever a keeper and a store are both emptied. That closes the case.
But the manual promises that a restore outlasts one lost store, and `TestARestoreOutlastsOneLostStoreAndNoticesTwo` demands it with that very keeper destroyed too. The two histories leave the same disks, so a rule can keep only one of the two promises.
We kept the one that takes fewer faults.
