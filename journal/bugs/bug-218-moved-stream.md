# Bug 218: a frame in a moved stream's old buffer "was never sent"

**How it showed.** A buffer acknowledged a frame and went down, and its stream was moved to another buffer. Both sites then answered 404 for the frame.

**Cause.** Before a 404, a keeper asked only the buffer that has the stream now. Loss records already waited for every buffer after a move.

**Fix.** It asks the same buffers as a loss record does (`View.MayHaveTaken`). It also asks any buffer that it has never heard, because a run that no keeper had begun before the move has no trace of it.

**Test.** `TestAFrameInTheSilentBufferThatAStreamHasLeftIsNotDenied` in lab/e2e, with one run of each kind.

**Cost.** While such a buffer is silent, a frame of an unsettled run that was really never sent is answered 503, and not 404. Take a buffer that will not return out of the cluster file.

**An independent review** asked for frames that were never sent. With a store, another stream's buffer or Corbel away, they were still denied with 404. With the readout away, that held for a settled run, and an open one's got 503.
