# Bug 3631: a cache in shared memory stayed empty

**Who found it.** An independent test of the mend of [bug 3509](bug-3509-a-program-was-killed-holding-a-lock.md).

**How it showed.** `[ -d /dev/shm/calib ] || cp -r calib /dev/shm/calib` was killed after its `mkdir`. All 4 outputs were made without the tables, and were `ok`.

**Cause.** That mend let writes directly in `/dev/shm` pass, to keep the overlay for programs that only make semaphores there.

**Mend.** They give the overlay up like any other real write. To let only exclusive creations pass was rejected, since a lock is one.

**Test.** `TestACacheInSharedMemoryIsWhole`, which failed first.

**Cost.** A program that uses shared memory, as Python's `multiprocessing` does, works in the copy.
