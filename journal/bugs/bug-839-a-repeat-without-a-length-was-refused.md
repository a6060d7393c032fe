# Bug 839: a full buffer refused a repeat that had no length

**How it showed.** An independent tester found it. A saved frame was sent again, chunked, to a full buffer that reached no keeper. It got 503, "refused, with a loss record".

**Cause.** Without a length, the buffer finds that it has no room only after it has read the bytes and found them to be the same. It then went on to refuse them.

**Fix.** That case gets 200, with the checksum.

**Test.** `TestAFullBufferKnowsARepeatThatHasNoLength` in lab/e2e. It failed without the fix.

**Cost.** None.

**An independent tester.** The script that first showed it passes.
