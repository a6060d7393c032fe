# Bug 702: a ledger of over 1 GiB cannot be backed up

[The quorum of stores](../backup-quorum.md) has since replaced what this entry describes, and says what is left.

**How it showed.** An independent review found it by reading. A real store does refuse a backup of 1,025 MiB. We have not built a whole ledger of that size.

**The cause.** A full backup is one message, and so are all of a keeper's backups when a restore reads them. Those messages may be 1 GiB long. A keeper that restarts shows no new result until it has made a full backup.
Frames are still taken, saved and processed, and no answer is wrong.

**Why it is open.** A higher limit would only move the failure: keeper and store each hold the message several times over, and a store keeps it in its index. A backup must be cut into parts, in files of their own.
That changes the stores' format and the restore, and [was not built](../ledger-backups.md#a-large-ledgers-backup-was-stuck-for-good).

**The test.** `go test ./internal/store -run TestABackupOfOverAGibibyte -large -v` is expected to fail. It needs some 5 GB of memory.
