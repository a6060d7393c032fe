# Bug 1400: a skipped frame raised the alarm that frames are not being saved

**How it showed.** The status said that only a buffer had 6 frames, the oldest for 19 s. A record of the same seconds showed every frame saved within 0.8 s.

**Cause.** The age was that of a frame which the detector had skipped, and the count that of frames on their way. The alarm only asked that the second outnumber the first.

**Fix.** The alarm, and the forecast that buffers are filling, now need an overdue frame that a buffer has. A gap gives the warning that some frames are unaccounted for, until its loss is recorded.

**Test.** `TestASkippedFrameDoesNotLendItsAgeToFramesOnTheirWay` failed without the fix.

**The alert** FramesNotSaved went on paging for such a gap. It now goes by the age of the frames that a buffer has, and a gap that stays unknown opens the ticket FramesUnaccountedFor.
A dead buffer pages by itself. The expected failure read the rule's text; a case in deploy/prometheus/alerts_test.yml and the end of the test above replace it.
