# Bug 707: nothing bounds a buffer's number of frames

**How it showed.** An independent review found it by reading. We then sent a buffer 85,000 frames of one byte with no store up, on a busy machine. It took them all, and its memory grew by about 1.7 kB a frame.
Its rate fell from 2,100 frames a second to 160. Once the stores were back it passed on about 100 a second, and a new frame waited up to 3 s for its answer. None was refused.

**The cause.** A buffer counts only bytes, and each step of its custody looks at every frame that it has. At Halcyon that is at most 270.

**Why it was at first left open.** A limit on the number would refuse frames for good that are now kept, and only the detector's token can send any. The better mend is a step that looks only at the frames that can move, which is a rewrite of the code that decides when a frame may be let go. It was not attempted.

The review also measured that throughput falls to between 0.35 and 0.62 of the best under overload. We did not repeat that: [the bench varies fourfold](../control-plane-cost.md#overload), so it cannot be a test.

**The bound.** A buffer now has at most one frame for each 4 KiB of its capacity, but at least 32,768 and at most 1,048,576. Of 40,000 frames of one byte, one of 10 MB took 32,768, and grew by 72 MB.
Charging each frame 64 kB of the capacity was proposed. With frames of 10 kB that would have cut a buffer of 15 s to 2 s, and refused frames that the sites could take.
Pins get their usual share of the number, or tiny pinned frames would fill it while a site is dark. `TestTinyFramesAndTheirPinsAreBoundedByNumber` has both. See also [bug 952](bug-952-too-many-frames.md).
