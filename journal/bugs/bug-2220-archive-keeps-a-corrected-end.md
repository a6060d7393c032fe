# Bug 2220: the archive never heard of a corrected end

**Found by** an independent test of the archive.

**How it showed.** A run of 10 frames was ended at 100, evicted and corrected. Restored, it had 100 frames a stream and 180 false losses.

**The cause.** A stream was due only for frames that the archive lacked.

**The mend.** The record has a checksum of the run's end and the stream's losses, and the stream is due when that differs. If its frames are evicted, it gets a bundle with an index and no frames. Recalling a run to change one number was rejected.

**The test.** `TestTheArchiveLearnsOfASilentStreamAndOfACorrectedEnd`.

**The cost.** After the upgrade each archived stream is planned once more.
