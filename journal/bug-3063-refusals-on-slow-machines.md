# Bug 3063: on machines with little to spare, frames are refused needlessly (open)

**Who found it.** Schedule 24 of `TestMachinesWithLittleToSpareKeepThePromises`, in the full simulation.

**How it showed.** The machines carry 1.9 times the data rate, the links 1.2, and the buffer lasts 15 s. It filled, and refused a frame although the sites had been able to take frames for 8 s.
Nine of 24 timings break promise 6 in that way, and 14 refuse a frame. At `cc2766bd` 14 of 24 refuse one too, but its judge excused them. So the bug is older than the mends.

**Cause.** Stores wasted their time on copies that had been called off, and the buffer ignored their receipts. [That is mended](bug-3062-extra-copies-outlast-an-outage.md), and the timings that fail fell from 12 of 30 to 4 of 40.
The buffer also splits the frames though the stores are the limit. With no splits at all, none of 40 failed. Nor did any of 70 if a split ended while busy stores were late with its extra copies.
Wider margins before a split, other measures of the backlog or of a busy store, and spreading frames sooner each left 2 to 10 failures in 30 or 40.

The same schedule shows [bug 1637](bug-1634-waste-on-crawling-disks.md) on slow disks.

**Test.** That schedule is expected to fail in this way. It is then played again with a minute for the buffer to drain, and the longer deadline of bug 3061, which it also shows. It must then keep every promise.
