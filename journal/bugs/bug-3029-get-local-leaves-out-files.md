# Bug 3029: `get --local` left out tasks' files

**How it showed.** An independent test of the clients found it. It exited 0 with none of six files.

**Cause.** It skipped them, since they could not be asked of one site.

**Mend.** `OpenFile` heeds `At`, and the command fetches them from that site.

**Test.** `test_a_local_copy_has_the_files` in python/tests/test_verdicts.py.

**Cost.** None.
