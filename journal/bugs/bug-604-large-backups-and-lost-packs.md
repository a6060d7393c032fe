# Bug 604: no test restored a large backup, or met a lost pack

An independent review found it.

**Cause.** `TestAThousandRunsWithLargeParameters` repeats one letter, so its backups became small once passes were deflated. The test of a lost pack went with the older way of restoring, and had no successor.

**Fix.** There are two new tests in internal/keeper/resultdb, with a real etcd. Neither found a fault in the system.

- `TestAKeeperMakesAndRestoresABackupOfOver64MiB` begins 370 passes whose parameters do not deflate. A keeper must make a full backup of over 64 MiB, and another must restore every pass and result from it.
- `TestARestoreThatMeetsALostPackForgetsNoResult` destroys a pack, which was archived in one case and lost with the ledger in the other. After the restore no frame may get a second result, a lookup and a listing must fail, and all must be whole once the pack is back.

**What is left.** The stores of these tests are stand-ins. A real store is given a backup of that size in its own test, and no test has both at once. A restore did not say that a pack is lost, which became [bug 908](bug-908-a-restore-missed-lost-packs.md).

The thousand runs now have random parameters, so their cluster works with backups of 54 MB. That once showed [bug 306](bug-306-backups-hold-up-frames.md).
