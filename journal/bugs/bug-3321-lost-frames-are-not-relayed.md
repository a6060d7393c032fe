# Bug 3321: a buffer without its disk turned away the frames that it had lost

**Who found it.** An independent test of the senders.

**How it showed.** A buffer with no standby lost its disk. It relayed every new frame, but answered 507 to the three that each sender offered again, and those were lost.

**Cause.** A frame that is sent again says `elsewhere=true`, so as to cause no loss record. That also told a draining or diskless buffer to decline it.

**Mend.** If no buffer takes such a frame, all three senders go round those that declined once more, with `declined=true`. The buffer then takes it if it can, and still records no loss.
Saying that at once was rejected: a relay can take ten seconds to fail, while a sound standby waits.

**Test.** `test_a_buffer_without_its_disk_is_given_the_frames_that_it_has_lost`, and `TestBufferRelaysWhenItsDiskDies`.

**Cost.** While all its buffers are full, a frame that is being sent again is uploaded twice as often.
