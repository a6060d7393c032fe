# Bug 3326: after an outage, senders stopped the readout until the whole backlog had gone

**Who found it.** An independent test of the senders, before any release had it.

**How it showed.** If the sites began slowly, or the sender was new, the readout was held back for 13 to 16 s, although the link carried three times its rate.

**Cause.** Stores take the oldest frames first. Since [bug 2001](../senders-contract.md), a sender waits for copies unless the sites gain on the frames that it has itself forgotten. A slow start ended that exemption for good, and a new sender never had it.

**Mend.** The buffer says whether the sites still lack the last frame of an outage, with `Butterfly-Backlog`. Until they have it, every sender goes on as in the outage. The old rule applies from then on.
Going only by whether the backlog shrinks was rejected: it always does while a sender is held back, so a source that is too fast would forget frames for ever.

**Test.** `test_it_goes_on_while_the_sites_copy_an_outages_frames` and `TestOnlyFramesThatNoSiteTakesMakeAnOutage`.

**Cost.** Until then, a source that is too fast is held back only by the buffer's room, and its forgotten frames are in that buffer alone.
