# Bug 113: a restore filled the buffers that a live run needed

**How it showed.** A run began during a restore, and the stores paused for 6 s, which buffers of 8 s should bridge. The restore filled them at once, and 6 of 40 live frames were refused.

**The cause.** The command looked for a live run only as it began, and its frames had the same right to room as the detector's.

**The fix.** The buffer decides. A restore sends its frames as *spare*. Such a frame is let in only while no other waits and at most a thirty-second of the buffer is in use, pins apart. It takes no pin, and if its wait runs out it gets 507 and no loss record.
That holds for any number of commands at once, which a look at the list of runs would not.

**The tests.** `TestARestoreLeavesTheBuffersToTheDetector` in lab/e2e, and `TestSpareFramesLeaveTheRoomToTheDetector` in internal/buffer/custody.

**Review.** An independent review restored a run with one site dark. Its frames, which take no pins, are then `held` and not `saved`, and its pass completes. It found no way for a spare frame to miss room that was freed.

**The cost.** A restore is slower where buffers are small, and stands still while they are busy. A live run can still lack a thirty-second of a buffer and one frame.
