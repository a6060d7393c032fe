# Bug 880: a restored run forgot that its file was incomplete

**How it showed.** An independent tester found it. Run 2 had run 1's calibration, which a corrected end made incomplete, so `wait 2` exited 3. Restored from its bundles, the same run passed for whole.

**The cause.** A restore named each file by its checksum, since the old path may have gone with its run. A file is judged through the result at its path, so one that is named by checksum is always sound.

**The mend.** The restore still gives the checksums, and gives the old paths beside them, as `file_sources`. Where the ledger's result at that path has those bytes, the pass gets the path back.
From then on it is like any other pass: it is marked, also by a later correction, its redo takes the replacement, and it keeps the calibration's run from a plain deletion.

**What we turned down.** To name the old path without that check would give a run other bytes in a cluster that has used the number again.
To put the mark into the bundles would rename them all whenever a calibration is corrected, so the whole run would have to go to tape again, and bundles from before the correction would still lack it.

**What it costs, and what is left.** A run with such a file can be restored only with the ledger's majority. Once the calibration's run is purged, nothing knows whether it was whole, as in bug 803.
A run that is restored after that is not marked, and the command says that it cannot tell. `scripts/known-bugs 803` shows it.

**The test.** `TestARestoredRunKnowsThatItsFileIsIncomplete` restores before the correction, after it in two instalments, and after the purge.
