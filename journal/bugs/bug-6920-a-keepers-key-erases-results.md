# Bug 6920: a keeper's key can erase results from the ledger (open)

This was split from [bug 3421](bug-3421-keepers-key-removes-outputs.md).

**How it shows.** The ledger takes any write from a keeper, so a stolen key can erase committed results. By reading, it can also have outputs deleted that are still `pending`, and replace the backups that bear its own name.
No frame goes, so the results can be made again. `TestAKeepersKeyErasesNoResult` is expected to fail.

**Why it is no limit.** The ledger could refuse to remove a result without a warrant, and stores could keep replaced backups for `delete_grace`.
But keepers remove results from the ledger whenever they pack them, so its members would have to read the packs. To keep old backups needs a bound that a thief's flood cannot use up, and a way to choose one in a recovery. Neither has been built.
