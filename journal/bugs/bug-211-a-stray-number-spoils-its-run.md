# Bug 211: one stray frame number had frames that were still to come recorded as lost

**How it showed.** An independent review sent frame 200 into a live run with a span of 2. Twenty seconds later every frame below it that had not yet closed was `lost`, and its task was committed empty.

**Cause.** Every number below a stream's highest was taken for a frame that had closed.

**Fix.** `Summary.Closed` is how many frames must have closed. In an open run each frame beyond a gap vouches for as many missing ones as close in `UnseenLoss`, and nothing is concluded from the first
gap on that is longer than that. A search begins again while its stream is sending lower numbers. Prompt tasks give up on frames only below `InStep`. `known` is as it was.

**Tests.** `TestAStrayNumberCostsNoOtherFrame` and `TestNothingIsLostAheadOfAStreamThatGoesOnInOrder`.

**Cost.** After a real outage of a stream, its loss record comes later by a twentieth of the outage, at one frame a second, or at the run's end. Until then the gap is `unknown`.

**Limit (bug 802).** A stray within twenty seconds of its stream cannot be told from a short outage if the stream then pauses for as long. Those frames are saved when they come, and their tasks are marked incomplete.

**Not taken.** Counting periods on a clock, since a run may be opened long before its first frame, and a detector may pause.

**What an independent review found,** on a real cluster with a deadline of 30 s. All four are mended.

- The strays 30, 31 and 33 had frame 32 recorded as lost, since only the gap that was being filled was spared. Any newly offered lower number now renews a search (`TestNothingIsLostBetweenStraysWhileTheirStreamComesOn`).
- They also vouched for each other, so four tasks were committed without the other streams' frames.
- After all streams had jumped by 5,000, no task gave up on a stream that stayed dead, and the task across the gap's end waited for the loss record. Both would have been minutes late.
  For this and the last, `Summary.InStep` passes over a gap only if it is short, or once its stream has gone on behind it for half of a task's wait. A task's skipped frames are due with its others
  (`TestFramesAreDueAfterAnOutageAndNotForStrays`). The cost is that a stream which sends wrong numbers for that long is believed.
- The status called a stream with a stray silent, and dated its later frames by the stray (`TestAStrayNumberMakesNoStreamSilentAndNoResultLate`).

One stream's outage, and a dead buffer, were held to the deadline by the other streams as before. Python's `wait` failed if the run was ended below a stray that had a result; it now lists again
(`test_a_wait_outlasts_an_end_that_leaves_out_a_stray`).
