# Bug 3101: a terminated child dropped the queue of another thread's sender

**Who found it.** The developer who mended [1367](bug-1367-a-terminated-child-drops-its-queue.md).

**How it showed.** A `Pool`'s task made its sender in a thread. Leaving the pool sent SIGTERM, and the queued frame was never sent.

**Cause.** Python lets only the main thread set a signal's handler.

**Mend.** Any thread may call `faulthandler.register`, whose handler writes to a descriptor. So another thread has SIGTERM write to a pipe, and a listener flushes and then lets the signal take its course (`termination.py`).
A forked process gives its parent's pipe up. Once the signal has come, `send` raises, since a thread that went on sending would keep the flush from ending.

| Rejected, by reasoning | Why |
|---|---|
| Set the handler in every child, at import or fork | A child with no sender could not be terminated during a long call into C. The import too may be in a thread |
| `Py_AddPendingCall` | A main thread that is blocked in a read never runs it |
| A `ctypes` callback as the handler | It takes the interpreter's lock inside a signal handler |

**Test.** python/tests/test_termination.py, and `test_a_terminated_child_sends_the_queue_of_another_threads_sender`.

**Cost.** One thread and one pipe in such a child, and one test of a flag for each frame.
