# Bug 3167: a frame that two buffers took came back, if its store was away until after the purge (open in part)

The developer who mended [bug 3044](bug-3044-purge-takes-twins.md) found it.

**Cause.** The copies of two origins were compared only at the purge, so both stores had to answer then.

**Mend.** Keepers also compare them when the run settles, and leave a memo in the ledger. A purge names a twin in that memo if its deletion saw the other one.
A checksum for each deleted frame would need no comparison, but does not fit the ledger.

**Test.** `TestATwinThatWasAwayUntilAfterThePurgeIsNoLateFrame`.

**Cost.** Each keeper asks each store one question when a run settles.
A copy that no keeper could compare at either time is still kept as a late frame, since nothing shows that it has the deleted bytes.
