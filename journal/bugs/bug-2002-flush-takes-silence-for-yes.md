# Bug 2002: a flush took a buffer's silence for its word

**How it showed.** An independent test of the clients found it. With no standby, a frame of 50 MB was lost though its buffer was back in 6 s, and `send` and Python exited 0.

**Cause.** Any failure of the question counted as `here`, and a failed rescue cleared the frame's mark.

**Mend.** Only the answers `copied` and `here` vouch. After anything else the frame is offered to the other buffers and asked about again. A flush gives it up after 30 s in which no rescue succeeded, and hands it back. The limits on silence grow from 2 s and 3 s to 12 s, or a slow buffer would now fail every flush. C++ had no way to fail a flush, so it throws unless `on_loss` has had the frame.

**Test.** `test_a_flush_fails_for_a_frame_whose_buffer_stays_silent` and `test_a_flush_waits_for_the_buffers_word` in python/tests/test_vouching.py. `test_a_frame_that_cannot_be_sent_again_holds_up_no_other` had demanded the bug, so its dead buffer now comes back before the flush ends.

**Cost.** A flush may take 30 s longer, and fail for a frame that its buffer still has.
