# Bug 3025: Python listed a replaced attempt's files

**How it showed.** An independent test of the clients found it. `output_files` gave the three files of an incomplete attempt, while `get` read the replacement, which has four.

**Cause.** Only `get` asked for the result.

**Mend.** Both resolve the task by one function. `log` and fsspec's listing stay with the original, and warn. The keeper refuses the list to those to whom it refuses the files.

**Test.** `test_a_tasks_files_are_its_replacements` in python/tests/test_verdicts.py.

**Cost.** One more request for each list or log.
