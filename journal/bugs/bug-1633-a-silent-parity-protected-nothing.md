# Bug 1633: frames that a silent parity needed could be evicted

**Who found it.** [The attacks on parity](../parity.md) found the first form, and [bug 2014](bug-2014-owed-frames-are-evicted.md) mended it for full stores. Reading that mend showed this rest.

**How it showed.** In the catalog alone: a group had lost a frame, and its parity's store was silent. Its other frames did not count as needed, so a nearly full site could evict them, and the parity would come back to nothing.

**Cause.** A group counted only while it was safe, or could be mended at once.

**Mend.** The rest of a group stays as long as it could rebuild a frame if every store answered (`Cover.Needed`).

**Test.** `TestAGroupIsNeededWhileItsParitysStoreIsSilent`.

**Cost.** Such a stream stays on disk until the frame is repaired, or the silent store is given up.
