# Bug 3342: with tape, a deletion in its grace could not be repeated

**Who found it.** An independent test of the upgrade.

**How it showed.** After the upgrade, or a move of the archive, the repeat said for ever that the archive had yet to be checked.

**Cause.** It waited for an audit, and no chore touched a deleted run.

**Mend.** A run in its grace is scrubbed like any other, unless the check was waived, and the deletion makes that scrub due. Such a run is still not copied, evicted or recalled, so a refusal says to undelete it.

**Test.** `TestARepeatedDeletionChecksAMovedTapeAndTheOutputs`.

**Cost.** The tape reads those runs once.
