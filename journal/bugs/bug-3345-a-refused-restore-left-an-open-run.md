# Bug 3345: a refused restore left an open run

**Who found it.** An independent test of the upgrade.

**How it showed.** The bundles had a stream that the cluster had retired. The restore failed, and its open run blocked the next one.

**Cause.** It found that out only when it came to send the stream's first frame.

**Mend.** It compares the streams before it opens the run, and names the cure.

**Test.** `TestARefusedDeletionOrRestoreChangesNothing`.

**Cost.** None.
