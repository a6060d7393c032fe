# Bug 3207: a deletion purged the outputs of a pass with suspect failures

**Who found it.** An independent test of the archive's mends.

**How it showed.** `run delete` said that the archive was checked, and purged 120 outputs that `retention.outputs` named and no archive had.

**Cause.** Such a pass is not copied yet, and the deletion checked only passes that are.

**Fix.** The deletion is refused until the failures are redone or accepted.

**Test.** `TestANamedPassWithSuspectFailuresStopsADeletion`. On real processes, the deletion now exits 6.

**Cost.** None.
