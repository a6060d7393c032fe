# Bug 3861: a buffer counted on a copy that its store had found corrupt

**Who found it.** New seeds of `TestParity`: 31000775, 31002329, 31002363 and 31002375. It is the first half of the suspicion K6.13.

**How it showed.** During an outage, a store set its copy of a pinned frame aside. When the other site returned and took the frame, 21 to 40 s later, the buffer let it go. The saved frame was then on one machine, until repair came.

**Cause.** A store's acknowledgement held for as long as its boot did. Keepers fetch such a frame from the buffer, but not from one that is crowded, which is taken to be asking every store already.

**Mend.** A store's answer to `Hello` lists the frames that it has found corrupt since the caller last heard. The buffer then wants those copies again, and gives up any parity group that they were in.
Beyond 4,096 such frames in one boot, the store takes a new boot, as it does when a disk leaves.

**Not chosen.** A new boot for each corrupt copy is less code. But buffers would then ask again for all that they have at that store, and each answer reads the device. A scrubber that met a bad patch could keep them from ever freeing room.

**Tests.** `TestASiteThatFindsAPinnedFrameCorruptGetsItAgain` fails without the mend, on real processes. `TestAFrameIsSentAgainToASiteThatFoundItCorrupt` has the buffer's rule.

The mend left [bug 4002](bug-4002-a-corrupt-copy-still-counted.md).
