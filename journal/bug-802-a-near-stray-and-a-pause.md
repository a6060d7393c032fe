# Bug 802: a near stray and a pause have frames called lost before they are sent

**This bug is open, and cannot be mended wholly.** It was found while mending [bug 211](bug-211-a-stray-number-spoils-its-run.md), and is the limit of that mend.

**How it shows.** A stream sends frames 0 and 1, then 11 by mistake, and pauses. Twenty seconds later frames 2 to 10 are `lost`, and their tasks are committed without them.

**Why no rule mends it.** A detector that really lost frames 2 to 10, sent 11 and then paused makes the very same requests at the very same times. There frame 11 is saved, and promise 4 demands its result within the deadline,
although its task has frame 10. So whatever keeps that promise commits the task without frame 10 in both cases, if the pause is long enough. A longer wait before the loss record would spare shorter pauses,
and delay the record of every real loss as much. That was not tried.

**What holds.** The frames are saved when they come, and their loss records go. Each task that did without one is incomplete, so `wait` exits 3 and prints the redo.

**The test.** `scripts/known-bugs 802` shows it, and is expected to fail.
