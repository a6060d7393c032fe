# Bug 3063: on machines with little to spare, frames are refused needlessly (open)

**Who found it.** Schedule 24 of `TestMachinesWithLittleToSpareKeepThePromises`, in the full simulation.

**How it showed.** The machines carry 1.9 times the data rate, the links 1.2, and the buffer lasts 15 s. It filled, and refused a frame although the sites had been able to take frames for 8 s.
Nine of 24 timings break promise 6 in that way, and 14 refuse a frame. At `cc2766bd` 14 of 24 refuse one too, but its judge excused them. So the bug is older than the mends.

**Cause.** It has not been traced. The same schedule shows [bug 1637](bug-1634-waste-on-crawling-disks.md) on slow disks.

**Test.** That schedule is expected to fail in this way. It is then played again with a minute for the buffer to drain, and the longer deadline of bug 3061, which it also shows. It must then keep every promise.
