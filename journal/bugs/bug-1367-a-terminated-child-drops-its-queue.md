# Bug 1367: a Pool's child dropped its queue

**How it showed.** An independent test of the senders found it. The first mend covered a child that exits. One that is terminated, as at the end of `with Pool()`, still dropped its frames in silence.

**Cause.** SIGTERM runs no finalizer.

**Mend.** While a child of `multiprocessing` has a sender and no handler of its own, SIGTERM flushes first, and then ends it. That flush gives up after the client's patience, and prints what is unsent, so that the parent does not wait for ever. Python lets only the main thread set a handler, so a sender that another thread made needed [a mend of its own](bug-3101-a-threads-sender-is-terminated.md).

**Test.** `test_a_pools_child_sends_its_queue_before_it_is_terminated` and the two after it in python/tests/test_vouching.py. The last is expected to fail.

**Cost.** Terminating such a child takes as long as a flush.
