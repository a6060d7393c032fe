# Bug 211: one stray frame number had frames that were still to come recorded as lost

**How it showed.** An independent review sent frame 200 into a live run with a span of 2. Twenty seconds later every frame below it that had not yet closed was `lost`, and its task was committed empty.

**Cause.** Every number below a stream's highest was taken for a frame that had closed.

**Fix.** `Summary.Closed` is how many frames must have closed. In an open run each frame beyond a gap vouches for as many missing ones as close in `UnseenLoss`, and nothing is concluded from the first
gap on that is longer than that. A search begins again while its stream is filling the gap in order. Prompt tasks give up on other streams' frames only below `Closed`. `known` is as it was.

**Tests.** `TestAStrayNumberCostsNoOtherFrame` and `TestNothingIsLostAheadOfAStreamThatGoesOnInOrder`.

**Cost.** After a real outage of a stream, its loss record comes later by a twentieth of the outage, at one frame a second, or at the run's end. Until then the gap is `unknown`.

**Limit.** A stray within twenty seconds of its stream cannot be told from a short outage if the stream then pauses for as long. Those frames are saved when they come, and their tasks are marked incomplete.

**Not taken.** Counting periods on a clock, since a run may be opened long before its first frame, and a detector may pause.
