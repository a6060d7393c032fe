# Bug 3324: Python's and C++'s flush waited for frames that were sent after it began

**Who found it.** An independent test of the senders.

**How it showed.** While another thread sent 50 frames a second, neither flush returned in 40 s. Go's took 0.5 s.

**Cause.** They waited until the queue was empty, and all kept frames were settled at once.

**Mend.** Each frame has a turn, and a flush waits for the earlier ones. It then waits for the frames that are kept at that moment.

**Test.** The two in python/tests/test_threads.py whose names end in `flush_waits_for_no_later_frame`.

**Cost.** One entry in a small set for each frame.
