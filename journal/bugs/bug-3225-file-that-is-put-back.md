# Bug 3225: a file that was put back was ignored in silence (mended)

**Who found it.** An independent attack on the mends of the map.

**How it showed.** `delete_grace: 5s` was applied. Every node was later restarted with the earlier file, but the map kept 5 s, and a run that was deleted by mistake was purged.

**The cause.** A file of an earlier epoch was always taken for one that had been slow to arrive.

**The mend.** It is an edit if the keeper's last file was of a later epoch.

**The test** is `TestAFileThatIsPutBackIsAnEdit`.

**The cost.** None.
