# Bug 3033: Python called a joined stream's start lost

**How it showed.** An independent test of the clients found it. For a stream that joined at frame 3, `frames` warned that frames 0 to 2 were lost.

**Cause.** It forgot the state `not_in_run`.

**Mend.** It leaves those frames out.

**Test.** `test_a_joined_streams_start_is_no_gap` in python/tests/test_verdicts.py.

**Cost.** None.
