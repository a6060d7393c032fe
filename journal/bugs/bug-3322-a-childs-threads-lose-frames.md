# Bug 3322: a child of `multiprocessing` whose threads sent exited 0 without their frames

**Who found it.** An independent test of the senders.

**How it showed.** A child started a readout thread, and returned. It lost 26 of 40 frames if the thread made the sender, and all 40 if the sender was made first.

**Cause.** A child runs its finalizers before it waits for its threads. So senders were closed under them, or were made too late to be flushed.

**Mend.** If ordinary threads are still running then, one more thread waits for them all, and then finishes the senders. It is started no earlier, since a program that joins all its threads would wait for it for ever.

**Test.** `test_a_child_finishes_its_senders_after_its_threads`.

**Cost.** None while frames are sent.
