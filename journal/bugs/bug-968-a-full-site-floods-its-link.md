# Bug 968: a full site flooded its link

**How it showed.** Corbel's stores were full. While the detector sent 126 MB, 314 MB crossed Corbel's link and were thrown away.

**Cause.** A store looked for a frame's room only when its first piece had arrived, and by then it had asked for the rest.

**Fix.** A store promises the room before it queues a copy (`promise` in store/room.go). What is promised to later classes does not count against a copy, so a queue of backfill cannot keep a new frame out.
Repair only guesses a size, so the store remembers the true size of a copy that did not fit. Choosing the disk at once was rejected: a copy may wait for minutes, and the choice goes by which disk is idle now.

In the same play, 20 MB now cross. We did not trace what those are. `TestRoomIsPromisedOnceAndToFramesFirst` has the rule.

Backfill of frames may still fill a store to its last byte, ahead of prompt outputs. Frames cannot be made again, and outputs can.
