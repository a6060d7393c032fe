# Bug 1102: uploads of unknown length got 500 when the disk filled

**Who found it.** An independent test of the mend of [bug 856](bug-856-uploads-of-unknown-length-took-any-memory.md).

**How it showed.** Two of 16 uploads of 50 MB got 500 at a buffer whose disk held 30 MB.

**Cause.** Beyond their shared limit of memory, such uploads let go of what they had read. If the disk then filled, there was nothing to relay.

**Mend.** An upload lets go only if the disk has room for it at the largest size, beside all others that have done so and a full buffer. Otherwise it waits for memory, as a relayed one does.
So a stalled sender still holds nobody up at a buffer with a roomy disk. Reading back from the full disk was rejected, since the window whose write failed is not on it.
If the disk fails, or another program fills it, under an upload that has let go, that still gets 500 and must be sent again: its bytes are then nowhere, and memory must have some bound.

**Test.** `TestAnUploadOfUnknownLengthCanBeRelayedWhileOthersHoldAllMemory`.

**Cost.** On a short disk, such uploads wait for each other once they add up to the buffer's capacity.
