# Bug 3724: a run whose S3 objects were cold could not be deleted

**Who found it.** An independent test of the clients.

**How it showed.** With a run's objects in GLACIER, `run delete` exited 6 with `403 InvalidObjectState` each time. It asked for no restore, and advised skipping the check.

**Cause.** `Archive.Check` did not ask where an S3 object was, and read them all.

**Mend.** It asks as `Judge` does. A cold object passes if it has [its receipt](bug-3722-the-scrub-of-s3-checked-only-sizes.md). Its size alone is not enough, so any other is restored, and the command says to delete the run again later. So it does for outputs that are on their way.

**Tests.** `TestARunInColdS3IsDeletedWithoutARestore` and `TestADeletionRestoresTheColdObjectsThatWereNotReadAsTheyAre`.

**Cost.** Two HEADs for each object. Objects that an operator's own tools copied have no receipts, so a deletion restores those that are cold.
