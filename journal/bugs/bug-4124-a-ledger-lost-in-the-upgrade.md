# Bug 4124: a ledger that is lost in the upgrade from f8cda1f needs `--accept-loss` (open)

This has ended, and its scripts are gone: [a restarted machine proves nothing](../a-restart-proves-nothing.md).

**Who found it.** An independent test of the upgrade saw it once.

**How it shows.** A cluster of f8cda1f is stopped, its members' disks are lost, and the new build is started. Every store is intact, but `ledger recover` refuses: "the newest backups may have been on stores that are new or were emptied". If the disks are lost after the new build's first run, it succeeds.

**Cause.** A store shows by a note that it has lost no backup, and a keeper gives it that note only while the ledger works. f8cda1f wrote none, so each of its stores looks emptied. The refusal is then that of bug 867.

**Why it is open.** A store of f8cda1f that has backups may still have been emptied under that build. To take its backups for the note would need an argument of its own, and a mistake in it is a second result. No mend was tried. The changelog says to recover such a ledger with f8cda1f first.

**Test.** `lab/known/operators/ledger_lost_in_the_upgrade.py` is expected to fail.
