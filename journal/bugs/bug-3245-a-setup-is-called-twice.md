# Bug 3245: a setup was called twice in one directory

**Superseded:** see [the later entry](../one-process-for-each-setup.md).

**How it showed.** An independent test of the mends found it. Two passes began together, and a table that was built by appending came out doubled.

**Cause.** The mend of 2124 repeated a setup that had written files beside another, to learn whose they were.

**Mend.** That repeat is taken back. Running setups one at a time was rejected, because one that hangs would stop every pass. So a shared program's setups that run at once, and use one name or one connection, can still get each other's bytes. That is open as bug 3104.

**Test.** `test_setups_with_one_log_are_called_once_each`. The case `loading` of `test_a_setup_beside_another_pass_spoils_no_output` is expected to fail.

**Cost.** Bug 3104.
