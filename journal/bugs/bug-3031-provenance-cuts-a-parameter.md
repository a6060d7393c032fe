# Bug 3031: `provenance` cut a parameter at its first line

**How it showed.** An independent test of the clients found it. Two passes with different cuts were shown with the same.

**Cause.** It used a function that was made for errors, and so did `pass show`.

**Mend.** Both give the value whole, in quotes if it has a control character.

**Test.** `test_a_parameter_is_shown_whole` in python/tests/test_verdicts.py.

**Cost.** None.
