# Bug 802: a near stray and a pause had frames called lost before they were sent (ended)

**Ended by [extents](../extents.md).** What follows is the history.

**Who found it.** The developer who mended [bug 211](bug-211-a-stray-number-spoils-its-run.md).

**How it showed.** A stream sent frames 0 and 1, then 11 by mistake, and paused. Twenty seconds later frames 2 to 10 were `lost`, and their tasks were committed without them.

**Cause.** One frame was enough to condemn a gap of up to 20 s.

**Mend.** We had taken this to have no mend. A second reader found that the proof below covers only pauses of about half the deadline or more.
So where the stream's last frame alone has jumped over several, they now stay `unknown` for as long as a prompt task waits for such frames: 45% of `deadline`, which is nearly seven minutes by default.
A real loss is recorded as soon as before if the stream goes on, or the run ends.

**Why no rule mends a longer pause.** A detector that really lost frames 2 to 10, sent 11 and then paused makes the very same requests at the very same times. There frame 11 is saved, and promise 4 demands its result within the deadline,
although its task has frame 10. So whatever keeps that promise commits the task without frame 10 in both cases. A program may take half the deadline, so the task must begin within the other half.

**What is still taken for a loss after 20 s.** One skipped number, and a jump that two or more frames follow. Those are what ordinary losses look like, and to wait for them would delay the record and the results of nearly every real one by minutes.

**What holds.** The frames are saved when they come, and their loss records go. Each task that did without one is incomplete, so `wait` exits 3 and prints the redo.

**Test.** `TestALoneFrameCondemnsAGapOnlyWhenTasksCanWaitNoLonger`.

**Cost.** A real loss just before a stream's pause is recorded that much later.

**Weighed again.** The long wait was extended, in a trial, to one skipped number. By that rule a real loss of a stream's last frame but one is recorded after nearly seven minutes, in place of 20 s, unless the run ends.
That is far commoner than a stray that is off by one, so it was not kept.
