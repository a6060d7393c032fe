# Bug 3602: a child dropped the queue of a sender that it had made at import

**Who found it.** An independent test of the senders' mends.

**How it showed.** With a sender as a script's global, children of `spawn` and `forkserver` lost 18 to 36 of 40 frames, and said nothing.

**Cause.** While such a child imports the main module, `parent_process()` is still None, so it was treated as a main process.

**Mend.** It counts as a child from then on, and its senders enlist again after it has cleared its finalizers.

**Test.** `test_a_child_sends_the_queue_of_a_sender_that_it_made_at_import`.

**Cost.** It reads `_inheriting`, which `multiprocessing` does not document.
