# Bug 306: large backups of the ledger held up frames

**How it showed.** With backups of 54 MB and more, frames waited for up to ten seconds, and a sound disk was taken for hung.

**Cause.** A store kept a backup as a note in its log. Every commit waits while the log is written, and each checkpoint wrote all backups again, twice over, in one call.

**Fix.** A note of 256 KiB or more gets a file of its own, which is synced every 4 MiB outside the turn of commits. The log then names that file, so the notes of one call are still set all or none.

**Tests.** `TestBackupsOfTheLedgerHangNoSoundDisk` failed before the fix. The crash tests' story has large notes now, and `TestALargeNoteOutlastsAFlippedBitAndLeavesNoFileBehind` is new.

**Cost.** A directory may have files named `log.note.*`. A store's other notes still wait while a backup is written. Runs' records stay in the log, so a checkpoint still grows with their parameters: a thousand of 64 KiB take about a second.

An independent review read the order of writes for crashes, a full disk, a directory that is set aside, a rebuilt index and a damaged log, and found no loss.
A backup whose file is lost is absent from that disk, but its marks stay in the log. The file of a note whose commit fails stays until the next start.
