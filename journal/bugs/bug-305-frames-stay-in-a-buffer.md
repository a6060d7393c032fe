# Bug 305: a buffer kept frames for good after its disk had hung

**How it showed.** In two random schedules a few frames were still in their buffer minutes after both sites had them.

**Cause.** A write that is given up on a hung disk may finish later. The frame is by then being relayed from memory, so it was in custody twice. When the relay timed out,
both were discarded, being equal. The buffer then wrote the frame again, which hid this unless it was full. The copy on the disk was nobody's until the next restart.

**Fix.** The end of a relay discards only the frame in memory. And a frame that is found on the disk ends its relay at once, with 201, so it no longer takes its room twice.
A frame whose relay times out keeps its room for the write that follows. It had to find room anew, and was answered 500 by a buffer whose disk was well again.

**Tests.** `frames_stay_in_a_buffer.json` and `frames_stay_in_a_buffer_2.json` in `TestOldBugs` failed before the fix. `TestAFrameOnTheDiskOutlastsItsRelay` keeps the cause.

**Cost.** None.

An independent review read the orders in which a relay can time out, be found on the disk and be released. In none is a frame acknowledged that is not durable.
