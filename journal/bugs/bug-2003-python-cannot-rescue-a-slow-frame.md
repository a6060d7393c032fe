# Bug 2003: Python could not send a large frame again over a slow link

**How it showed.** An independent test of the clients found it. At 10 MB/s a frame of 50 MB never reached a sound standby, and the flush succeeded.

**Cause.** [Bug 2402](bug-2402-python-breaks-off-uploads.md) gave the whole upload 3 s, and [bug 2002](bug-2002-flush-takes-silence-for-yes.md) hid the failure.

**Mend.** Theirs.

**Test.** `test_a_rescue_that_moves_is_not_broken_off` in python/tests/test_vouching.py.

**Cost.** None of its own.
