# Bug 3205: a deletion passes archives that lack a corrected end

**Who found it.** An independent test of the archive's mends.

**How it showed.** The restored run counted 20 of its 40 frames, and every command exited 0.

**Cause.** The deletion's check asked only for frames and their bytes. It also skipped a stream that had lost every frame, whose bundle a restore demands.

**Mend.** The check also puts the manifest's bundles to the restore's own test, with the run as it is now (`Manifest.Restores`). Going by the record's checksum of the description was rejected: an earlier release's records have none, and a run in its grace is not copied again.

**Tests.** `TestBundlesWithAnOldEndDoNotRestoreTheRun` and `TestADeletedRunComesBackWithItsLastEndAndItsLateFrames`.

**Cost.** After a correction, a deletion is refused until both archives have it.
