# Bug 856: uploads of unknown length took memory beyond a buffer's capacity

**How it showed.** An independent tester found it in the mend of [bug 112](bug-112-buffer-refuses-beside-idle-sites.md). With 24 chunked uploads of 48 MB under way, a buffer of 60 MB with a sound disk grew from 39 MB to 1,338 MB.

**The cause.** A buffer keeps each upload in memory, and relies on the room that the upload has reserved to bound that. One of unknown length reserves none until it has arrived.

**The fix.** The copies in memory of all such uploads share a limit, which is the buffer's capacity. An upload that would pass it goes on to the disk alone.

**The test.** `TestUploadsOfUnknownLengthShareALimitOfMemory` fails without the limit. The same uploads now take it to 449 MB, of which up to 320 MiB are the bounded chunks of the disk's writers.

**The cost.** If the disk fails under an upload that is past the limit, it gets 500 and must be sent again, as before that mend.
A buffer that is already relaying still reads each upload of unknown length whole before it finds room for it.

**An independent tester.** In the case that first showed it, the buffer now grows to about 450 MB, as it did before the mend of bug 112. With lengths given it grows to 144 MB. So that mend's harm is undone, but capacity still does not bound all the memory of uploads of unknown length.
Six such uploads of 50 MB, four at a time at that buffer, were all taken and read back intact.

**A buffer that relays.** Twelve such uploads of 48 MB still took a relaying buffer of 60 MB to 1,348 MB. They now stay within the same shared limit, and wait for it, which took that buffer to 148 MB.
One at a time may go beyond the limit, or all could wait, each half read. Reserving the buffer's room as bytes arrive has that deadlock too, and would end it by refusing frames for good.
`TestRelayedUploadsOfUnknownLengthWaitForMemory` shows it.

**A cost that a tester found (bug 1102).** Eight uploads of 50 MB and unknown length came at once, twice, to a buffer of 120 MB whose disk held 30 MB. Before, all 16 got 201, and the buffer's memory peaked at 1,027 MB.
Now it peaks at 635 MB, and two get 500 with "send the frame again": the relayed uploads hold the budget, so those two had dropped their heads when the disk filled. That is one play of each.

That has [an entry of its own](bug-1102-a-full-disk-under-unsized-uploads.md).
