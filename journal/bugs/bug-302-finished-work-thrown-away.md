# Bug 302: finished work was thrown away on busy disks

**How it showed.** In the overload of bug 301, frames were processed many times over. With every store's syncs slow, 240 results took 413 attempts.

**Cause.** An output waited at the disk behind any number of frames. A worker took five seconds without an answer for a stall. A store with slow disks declined
an output's second copy, and the keeper never insisted, so with all stores slow no result could be committed.

**Fix.** A disk's queue is now short, and outputs never wait to join it. A store that is working on an upload says so each second, with the status 102.
A keeper whose stores have all declined an output, a pack or a file asks them again, and insists.

**Tests.** `TestOutputsWaitForStoresThatAreAllSlow` failed before the fix. `TestASlowServerIsNotAStall` covers the upload.

**Cost.** An upload to a store whose disk hangs is given up when the disk leaves service, after about eight seconds, and not after five. The next store is asked long before.

An independent review read the status 102 for races and endless waits, and the insisting for draining and hung stores, and found no fault.
