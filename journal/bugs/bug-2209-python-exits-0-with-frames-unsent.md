# Bug 2209: a script exited 0 with its frames unsent

**How it showed.** An independent test of the clients found it. All five frames of a script without a flush were rejected, and it exited 0.

**Cause.** An exception in an exit handler leaves the status alone.

**Mend.** The handler registers `_exit(1)` with the C library, which calls it once Python has finished. A child of `multiprocessing` gets a last finalizer instead. `os._exit` in the handler was rejected: it would skip other handlers, and leave the script's open files unwritten.

**Test.** `test_a_script_that_ends_with_unsent_frames_fails_and_tidies_up` and `test_a_child_that_ends_with_unsent_frames_fails` in python/tests/test_vouching.py.

**Cost.** In such a process, C libraries' exit handlers do not run.
