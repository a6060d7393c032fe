# Bug 2407: pins shut out a large frame

**Found by** an independent test of the core.

**How it showed.** Beside a dark site, pins kept a quarter of a buffer of 64 MB. A frame of 50 MB got 503 and a loss record, beside two idle stores.

**Cause.** The frame waited for room that only the dark site could make.

**Mend.** A buffer that has nothing but saved pins takes one frame of any allowed size. It can then exceed its `capacity` by the pins' share, and the manual already asks for a disk of twice that. If the disk has no room, the frame is relayed.

We did not have pins leave room for `max_frame`. That is 1 GB by default, so a smaller buffer would pin nothing, and would save no frame beside a dark site.

**Test.** `TestPinsDoNotShutOutALargeFrame` failed before.

**Cost.** None for a frame that fits.
