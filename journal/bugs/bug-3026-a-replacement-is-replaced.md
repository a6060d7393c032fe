# Bug 3026: a follower kept a replacement that was replaced in turn

**How it showed.** An independent test of the clients found it. After two late frames and two redos, Go's and Python's followers ended with success, though they had named the first redo.

**Cause.** They remembered only that a result had some replacement.

**Mend.** They remember which, and compare that at the end.

**Test.** `TestAFollowerMustHaveBeenGivenTheLastReplacement`, and `test_a_follower_must_have_been_given_the_last_replacement` in python/tests/test_verdicts.py.

**Cost.** None.
