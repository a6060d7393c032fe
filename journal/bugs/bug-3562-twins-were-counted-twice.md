# Bug 3562: a restore counted a frame's twin as another frame

**Who found it.** An independent attack on the archive's mends.

**How it showed.** After a failover and a purge, the restore of all 10 frames was refused, because the run had "had 15".

**Cause.** The mend of [3121](bug-3121-a-late-frames-bundle-is-forgotten.md) added up the extents of a purge, and twins have extents of their own.

**Mend.** Each stream's frames count once.

**Test.** `TestARemovedFrameCountsOnceWithItsTwin`.

**Cost.** None.
