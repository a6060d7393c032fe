# Bug 3030: `--tag` hid a mistyped run

**How it showed.** An independent test of the clients found it. `wait 1,22 --tag good` exited 0 with no run 22.

**Cause.** The numbers were checked only without tags.

**Mend.** They are checked first, and the runs are filtered afterwards.

**Test.** `test_a_tag_hides_no_mistyped_run` in python/tests/test_verdicts.py.

**Cost.** One more listing of runs.
