# Bug 924: in a shared Python program, a fork's `sys.exit(3)` had status 0

An independent tester found it.

**How it showed.** A function forked, and the fork gave up by `sys.exit(3)`. The function saw status 3 if the program ran for one frame or was resident, and 0 if it was shared. So it could take failed work for done.

**Cause.** The exit unwound into the code that ends a shared program's task, which always gave status 0.

**Fix.** That code ends the process with the status that was asked for.

**Test.** `test_a_fork_in_a_shared_program_keeps_its_status`, which failed first.

**Cost.** None.
