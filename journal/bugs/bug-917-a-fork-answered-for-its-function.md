# Bug 917: a fork of a Python function answered in its place

An independent tester found it.

**How it showed.** A function under `serve` forked, and the fork returned. Its bytes came before those of the first process in the output. In a resident program, its bytes or its exception were the answer.

**Cause.** The fork went on into `serve`, which has the descriptor for outputs.

**Fix.** A fork that returns or raises an exception says so on standard error, and ends with status 1.

**Test.** `test_a_fork_of_the_function_gives_no_answer`, which failed first.

**Cost.** A function can no longer leave its answer to a fork.
