# Bug 3142: an index vouched for a copy that nobody had read

**Found by** listing [every place that destroys a copy](../destroying-a-copy.md).

**How it showed.** Corbel's copy of a frame had rotted. A draining store at Ridgeway dropped its own on that copy's word, and was called drained.

**Cause.** The witnesses to a drop, of a copy or a parity, answered from their indexes. So did a store that a buffer asked for a frame which it already had, and the buffer then freed its own.

**Mend.** A witness now answers `Vouch`, for which it reads each copy from the device. A store that already has what a buffer orders reads it too, and fetches it anew if it has rotted.

**Test.** `TestARottenCopyIsNoWitnessToADrop` failed before.

**Cost.** Each dropped frame is read once at each site, in the background, and so are the frames of each dropped parity. After a restart of a buffer or a store, the frames that are still in custody are read once. A frame that meets no fault costs nothing more.
