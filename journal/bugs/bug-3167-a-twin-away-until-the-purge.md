# Bug 3167: a frame that two buffers took came back, if its store was away until after the purge (open in part)

*What was left of this is mended in [a copy goes only on proof](../a-copy-goes-on-proof.md).*

The developer who mended [bug 3044](bug-3044-purge-takes-twins.md) found it.

**Cause.** The copies of two origins were compared only at the purge, so both stores had to answer then.

**Mend.** Keepers also compare them when the run settles, and leave a memo in the ledger. A purge names a twin in that memo if its deletion saw the other one.
A checksum for each deleted frame would need no comparison, but does not fit the ledger.

**Test.** `TestATwinThatWasAwayUntilAfterThePurgeIsNoLateFrame`.

**Cost.** Each keeper asks each store one question when a run settles.
A copy that no keeper could compare at either time is still kept as a late frame, since nothing shows that it has the deleted bytes.

## The buffers' word

A buffer remembers the origin and checksum of each frame of its latest runs. So keepers now ask the buffers too when a run settles, and the buffer that took a twin speaks for a store that is away.
They are not asked at the purge, where a buffer's copy may be the same bytes, sent again after the deletion. `TestATwinThatOnlyItsBufferCouldShowIsPurged` fails without this, on real processes.

**What is left.** That buffer may be silent too, or have lost its disk, or have forgotten a run that settles after two later ones. No machine that answers then knows the twin's bytes, and after the purge none knows the deleted ones.
To remove it unseen would be [bug 115](bug-115-deletion-takes-unseen-bytes.md) again. `TestATwinThatWasNeverComparedIsNoLateFrame` is expected to fail.
