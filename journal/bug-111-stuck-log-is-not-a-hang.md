# Bug 111: one stuck write was never called a hang

**How it showed.** An independent review held up one write to a buffer's log, on a device that did all other writes.
None of 45 frames got 201, the disk stayed in service, and the status blamed the detector.

**Cause.** The watchdog began anew whenever any write finished, and each new frame wrote its bytes before it waited for the log.

**Fix.** A disk hangs when its oldest unfinished call stays the same for seven seconds. Every call that may wait for the device counts:
reads, allocations and renames too. The age of the oldest call was not taken as the rule, because a slow disk with a long queue would then count as hung.

**Tests.** `TestOneStuckOperationIsAHang` failed before the fix. `TestLongQueueIsNoHang` guards the other side.

**Cost.** A disk that starves one call for seven seconds while it serves others now leaves service until that call ends. Reads take one more lock.
