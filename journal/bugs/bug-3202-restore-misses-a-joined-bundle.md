# Bug 3202: a restore misses a forgotten bundle of a stream that joined late

**Who found it.** An independent test of the archive's mends.

**How it showed.** `run restore` exited 0 without a middle bundle of such a stream.

**Cause.** A stream that has joined grows with its late frames, while the run's end stays the same. The restore took its length from the first bundle with that end, which was another stream's old one.

**Mend.** It takes the greatest length that any bundle with the newest end gives. [A restore goes by all its bundles together](../restoring-from-bundles.md).

**Test.** `TestAJoinedStreamIsAsLongAsAnyBundleSays`. On real processes, the restore that had passed is refused.

**Cost.** None.
