# Bug 3343: a repeated deletion did not look for the outputs

**Who found it.** An independent test of the upgrade.

**How it showed.** The repeat said "checked", and the purge took outputs that neither archive had.

**Cause.** The check took the passes from the run's summary, which hides those of a deleted run.

**Mend.** For such a run it counts the ledger's passes itself, and copies what an archive lacks.

**Test.** `TestARepeatedDeletionChecksAMovedTapeAndTheOutputs`.

**Cost.** None.
