# Bug 4161: a restore locks out keepers that have new names

**Mended:** see [a restarted machine proves nothing](../a-restart-proves-nothing.md), and `TestARestoreListsKeepersWithNewNames`. The rest is the entry from while it was open.

**Who found it.** An independent test of [bug 3983](bug-3983-a-restore-missed-the-maps-stores.md)'s mend.

**How it shows.** The ledger, the secrets and every keeper are lost, and the new file gives the keepers new names. `ledger recover` says that running stores do not answer, and `--accept-loss` exits 7. With the old names everything comes back. At 74b17363 the restore succeeded, and the keepers were then shut out of the ledger.

**The cause,** by reading. The restore goes by the map in the backups, which does not list these keepers, and only a listed keeper can change a map.

**Why it is open.** We tried no mend. A restore would have to add the running keepers to the map that it brings back.

**The test.** `scripts/known-bugs 4161`.
