# Bug 828: after `max_frame` was lowered, a pass over larger saved frames never ended

**How it showed.** An independent tester found it. It said `running`, while every attempt was handed back.

**The cause.** A worker held what it read to the bound on what may enter today.

**The fix.** A worker reads an input of any size. Beyond `max_frame` it takes memory only as the bytes come.

**The test.** `TestAFrameThatWasSavedIsProcessedAfterMaxFrameIsLowered` fails without the mend.

**The cost.** None was found.

**An independent tester** played the script that had shown this on a real cluster after the mend, and it held.
