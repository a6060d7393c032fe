# Bug 3344: a repeated deletion took late frames without `--force`

**Who found it.** An independent test of the upgrade.

**How it showed.** Two frames came after a deletion. It had to be repeated, and with `--skip-archive-check` the repeat took them too.

**Cause.** A repeat lists the run's frames anew, and its checks did not ask about late ones.

**Mend.** A run with late frames counts as unfinished, so deleting it needs `--force`. Keeping the old list in the repeat would gain nothing, since late frames keep the grace from ending.

**Test.** `TestARefusedDeletionOrRestoreChangesNothing`.

**Cost.** None.
