# Bug 107: a buffer was retired with its pins

**How it showed.** An independent review moved a stream while Corbel was dark, and removed the old buffer once status showed `BUFFERED 0`, as operations.md said. Status went on saying "Data is safe". 10 of 20 saved frames were then lost with Ridgeway.

**The cause.** A pinned frame is `saved`, and so not `buffered`, though its buffer is one of its two locations. No verdict asked where a saved frame is now.

**The fix.** A buffer without a stream is shown like a draining store, and the procedure waits for the same sentence, `is drained, and may be removed`. For both, that now needs the machine to list no copy, as well as no bytes.
The data verdict warns of any saved frame that only one location is known to have. A buffer counts as a location only while it answers.

**The tests.** `TestABufferIsDrainedOnlyOnceBothSitesHaveItsPins` failed before, on a real cluster. The rules are in `TestABufferWithoutAStreamMustStayForItsPins`, `TestASavedFrameIsAloneWithoutItsPin` and `TestTheSmallestDebtIsSeenAtOnceBesideLiveFrames`.

**The cost.** The data verdict warns while a replaced disk is refilled, and at a keeper that started while the other site was dark. While pins are being delivered it may warn for a second, since a keeper can hear of a release before it hears of the copy.

An independent review retired a buffer under load, with both sites up and slow repair, and then destroyed a site. Nothing was lost.
