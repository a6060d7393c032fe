# A restore counts stores, and joins all backups into one chain

The stores no longer keep their note on disk: [a restarted machine proves nothing](a-restart-proves-nothing.md).

**The problem.** A restore asked, for each keeper, whether its site's first two stores had backups by it. That is no proof, since backups go to any store that answers.
It passed when results were lost ([810](bugs/bug-810-recover-misses-lost-backups.md)), and refused when none were ([865](bugs/bug-865-a-keeper-that-never-ran.md), [867](bugs/bug-867-backups-lost-with-the-ledger.md)).

**The rule.** A result is shown once a quorum of stores has a backup of it. The quorum is two, or one if a site has fewer than three stores, so that a dark site and one more dead store hide nothing.
A restore is whole if fewer stores than that may have lost backups, or if every keeper remembers its last one.

A store proves that it has lost none by a note that goes with its disks. A keeper that sees a store without the note first asks the ledger's majority for its revision, waits for a backup that reaches it, and then writes that backup's marks in the note.
Whatever the store had before is within those marks, and the restore checks that its chain reaches them. Without the majority, a keeper that had been cut off could vouch for a store with old marks.

**Options.** Only the last was built.

| | Why not, or why |
|---|---|
| Three fixed stores at each site | Adding and draining stores would need joint quorums, and two dead stores would hide results beside thirteen sound ones |
| One writer, whose backups all keepers wait for | A reader would wait for another keeper, and for a takeover when that dies |
| Each store's disk identity in the ledger | The same proof as the note, but with a new kind of key |
| Any stores, each keeper writes, and the restore joins the pieces | Keepers already waited for two stores, so nothing is shown later. Each change is still written once by each keeper, and no code was saved |

**Large ledgers** ([702](bugs/bug-702-a-ledger-too-large-to-back-up.md)). A backup travels and is kept in parts of 16 MiB. The earlier one goes in the same write that makes the new one whole. Keepers and stores still hold backups in memory.

**Bug 1260.** A restore looked for no pack of a purged run, although those now [outlive it](records-outlive-bytes.md). It now reads the ones that were still in the ledger.

**Limits.** The first two fail closed.

- A quorum of stores is lost with the ledger, and a keeper restarts. Its site may have been cut off from the other, and have shown results that nobody else saw. No rule can tell.
- A store that has never met a working ledger looks like an emptied one.
- A store with an old disk has the note. That goes unnoticed if it had the only copy that was left.

**Tests.** `TestARestoreOutlastsOneLostStoreAndNoticesTwo` on real processes, `TestOneKeepersBackupsGoOnFromAnothers`, and `TestALedgerIsLostWithAStoreAndAllKeepersRestart` in the simulation.
