# Bug 3161: a keeper's key could have any run purged

The developer who mended bug 2501 found it.

**How it showed.** A store that was sent a record with a purge removed the run's frames, though no admin had deleted it.

**Cause.** Stores and buffers believed every record from a keeper.

**Mend.** They remove bytes only under an admin's [warrant](../warrants.md).

**Test.** `TestAKeepersWordAlonePurgesNoFrame` has nine forgeries, each followed by a restart. Its first showed the bug. `TestAnAdminsDeletionIsCarriedOut` has the true deletions, two of them from an earlier release.

**Cost.** An admin's token from 0.1.0 cannot delete until `init` has added its key. A deleted run's record grows by about 200 bytes.
A machine that never heard of a deletion by 0.1.0 hides that run's copies, and frees them only at `run delete --now`. So does one with a twin that was sent during the grace.
