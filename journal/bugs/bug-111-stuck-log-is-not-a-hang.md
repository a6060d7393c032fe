# Bug 111: one stuck write was never called a hang

**How it showed.** An independent review held up one write to a buffer's log, on a device that did all other writes.
None of 45 frames got 201, the disk stayed in service, and the status blamed the detector.

**Cause.** The watchdog began anew whenever any write finished, and each new frame wrote its bytes before it waited for the log.

**Fix.** A disk now also hangs when its oldest unfinished call stays the same for seven seconds, and for ten times as long as the calls that finish meanwhile. Every call that may wait for the device counts:
reads, allocations and renames too. The age of the oldest call was not taken as the rule, because a slow disk with a long queue would then count as hung.

**Tests.** `TestOneStuckOperationIsAHang` failed before the fix. `TestLongQueueIsNoHang` guards the other side.

**Cost.** A disk that starves one call for seven seconds while it serves others now leaves service until that call ends. Reads take one more lock.

**The first attempt made a new bug.** It had only the seven seconds, in place of the old rule. An independent review slowed three stores' disks to 200 and 400 kB/s in a drill, and all three were
called hung, where none was before the fix. A sync passes through a slow disk's queue several times, and stays the oldest call meanwhile. With the rule above, and the old one beside it, none is.
`TestSyncOnASlowDiskIsNoHang` failed first. The cost is that a stuck call on a disk that is also slow is found later.
