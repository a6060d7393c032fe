# Bug 2113: the guide's shared program hid failures

**How it showed.** An independent test of programs found it. All four tasks whose tool failed were `ok`.

**Cause.** The example ignores SIGCHLD, and its forks inherited that, so no exit status reached them.

**Mend.** Each fork restores the signal.

**Test.** `test_the_guides_shared_program_sees_a_tool_fail` in python/tests/test_serve.py.

**Cost.** None.
