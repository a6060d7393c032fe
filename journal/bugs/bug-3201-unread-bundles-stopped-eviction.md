# Bug 3201: after the upgrade, full stores waited for the tape to stage whole streams

**Who found it.** An independent test of the mend of [2015](bug-2015-unread-tape.md), which had brought it in.

**How it showed.** A run that 0.1.0 had archived was only on a slow tape. The stores reached 99%, evicted none of its 52 frames, and refused new ones.

**Cause.** Bundles that were never read back had to be staged first, however full the stores were.

**Fix.** Above 90%, the stores send such a stream again, and it is read back from the archive's disk. Taking the archive's word was rejected, since that is bug 2015.

**Test.** `TestPressedStoresProveAnUnreadStreamWithoutStagingIt` shows the proof fail before the resending and pass after it. On real processes, the case that had shown the bug evicted all 52 frames, and refused none.

**Cost.** Those bundles are written to tape twice.
