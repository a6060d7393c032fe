# Bug 810: `ledger recover` did not notice that the newest backups were gone

**How it showed.** An independent tester found it. A store's restart had once sent a few of Ridgeway's backups to Corbel. Ridgeway later showed 10 results while Corbel's keeper was down, and then lost its stores with the ledger.
`ledger recover` exited 0, and those frames got second results.

**Cause.** Any backup by a keeper, however old, satisfied the check that it had one. What a surviving keeper knew was not compared with the backups.

**Fix.** The restore has two more doubts. One is that neither of the first two stores of a keeper's site has a backup by it, since those take its backups whenever they can.
The other is that the backups lack the last one that a keeper remembers storing. The marks that it has seen would not do for that: claims move them on and are not backed up, so nearly every restore would be refused.

**Test.** `TestAnOldBackupElsewhereDoesNotPassForTheNewest` and `TestARestoreMissesNoBackupThatAKeeperRemembers`.

**Cost.** A restore after a site's stores were lost always needs `--accept-loss`, also if the other site happens to have everything.

**Left.** A keeper remembers its last backup only while it runs. [results.md](../docs/results.md#what-a-restore-cannot-know) says what must come together for a loss to go unnoticed.

**An independent tester.** The script that first showed it passes. A ledger that was lost twice, with all stores intact, was restored both times without `--accept-loss`.

**Still open.** `scripts/known-bugs 810` is expected to fail: `ledger recover` exited 0, and five of eight frames got a second result.
