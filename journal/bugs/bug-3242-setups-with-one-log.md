# Bug 3242: setups that added to one log failed each other's tasks

**How it showed.** An independent test of the mends found it. 24 attempts of 80 tasks failed.

**Cause.** The mend of 2124 took any change for a replacement, and each repeat changed the log again.

**Mend.** Lines that are added after a file's last newline are no replacement. Any growth was rejected as the rule, since a gain of 25 begins as one of 2 does.

**Test.** `TestOnlyAddedLinesAreNoReplacement` and `test_setups_with_one_log_are_called_once_each`.

**Cost.** None.
