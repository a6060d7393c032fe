# Bug 2325: Python waited for a run that does not exist

**How it showed.** An independent test of the clients found it. `wait(77)` had said nothing after 45 s.

**Cause.** It began to listen without asking whether there is such a run.

**Mend.** `wait` and `follow` ask for the run first.

**Test.** `test_a_wait_for_no_run_ends`.

**Cost.** One request. A script can no longer wait for a run that nobody has opened or sent to.
