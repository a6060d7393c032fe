# Bug 1420: a frame that only its buffer had was called copied

**How it showed.** Seed 86 of `TestFailover`. A buffer's disk hung, so it began to relay a frame. The write that it had given up then finished, and the sender was told that it could forget the frame, although no store had it.

**Cause.** A relay also ends when the frame turns up on the disk. Every relay that ended well was remembered as taken by the stores.

**Fix.** Only one that the stores ended is remembered so. The disk answers for the other.

**Test.** That seed failed first. It shows the case only for as long as no role's timing changes.

## A relative: bug 1421

A second reader asked what else that memory outlives. If a relayed frame's copies were destroyed, or its run deleted, and the same bytes came again, the buffer kept them anew on its disk, and called them copied at once.
The memory of a relay now counts only while the disk lacks the frame. `TestARelayedFrameThatIsKeptAnewIsNotYetCopied` failed first. It was not played on real processes.
