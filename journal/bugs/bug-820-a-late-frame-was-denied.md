# Bug 820: a late frame was denied on the word of its old loss record

**How it showed.** An independent tester found it. Frames with a `never_received` record were sent after all. Just after their 201, 13 of 20 got 404. A site that was cut off went on denying them.

**Cause.** A keeper asked nobody about a frame that it had as lost, although only a refusal is for good.

**Fix.** `mayHaveMissed` asks the buffer about a lost frame too, unless it was refused. A frame that is sent to a deleted run got 410 in the same way, so the buffers that answer are asked about that as well. Bug 825 has the rule for a site that is cut off.

**Test.** `TestWhatHasJustBeenTakenIsNotDenied` and `TestAKeeperThatIsCutOffDeniesNothing` in lab/e2e. Both failed without the fix.

**Cost.** While its buffer or that buffer's disk is away, a lost frame gets 503 in place of 404. The catalog and `where` still say that it is lost.

**An independent tester.** The script that first showed it passes. A lost frame gets 404 with a site dark. With its buffer away it gets 503, so `get` of that frame exits 7 and not 4, but `get` of the whole run, `export` and `where` work as before.

**A deleted run's frame in a silent buffer.** That still got 410, and so did one that had just been relayed. `mayBeLate` now takes a buffer's silence for no denial, and then asks the stores that answer.
`TestAFrameOfADeletedRunIsNotDeniedWhileItsBufferIsSilent` failed without that. The tester's script now holds, and has left lab/known. The relayed frame was not played.
While its buffer is away, every frame of a deleted run gets 503 in place of 410. The run's catalog still gets 410.

**Still open,** as `scripts/known-bugs 820` shows. A relayed frame gets 410 if the stores that took it fall silent before the keeper hears of it. Answering 503 for every deleted frame while any store is silent would mend that, and was not tried.

**Since then,** [one rule for denials](../one-rule-for-denials.md) has mended what was left open here, and its script has become a test.
