# Bug 1400: a skipped frame raised the alarm that frames are not being saved

**How it showed.** The status said that only a buffer had 6 frames, the oldest for 19 s. A record of the same seconds showed every frame saved within 0.8 s.

**Cause.** The age was that of a frame which the detector had skipped, and the count that of frames on their way. The alarm only asked that the second outnumber the first.

**Fix.** The alarm, and the forecast that buffers are filling, now need an overdue frame that a buffer has. A gap gives the warning that some frames are unaccounted for, until its loss is recorded.

**Test.** `TestASkippedFrameDoesNotLendItsAgeToFramesOnTheirWay` failed without the fix.

**What it leaves.** The alert FramesNotSaved still goes by all exposed frames, so it pages for a gap that stays unknown for 30 s.
`TestASkippedFrameDoesNotPageAsNotSaved` shows that, and is expected to fail.
