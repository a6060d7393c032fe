# Bug 2402: Python broke off uploads that were moving

**How it showed.** An independent test of the clients found it. After a burst, the Sender turned away 19 of 60 frames, and sent 2.9 bytes for each.

**Cause.** The socket's timeout bounded one write, and that write was the whole body.

**Mend.** The socket writes without blocking, and the timeout bounds each wait for room. A buffer's interim answers count as progress too, because the kernel makes room in large lumps. Small writes were rejected unmeasured, since each must win the interpreter's lock back. The same play now turns away none, and sends 1.01 bytes for each.

**Test.** `test_an_upload_that_moves_is_not_broken_off` in python/tests/test_vouching.py.

**Cost.** One more system call for each wait. It was not timed.
