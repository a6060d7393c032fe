# Bug 2216: what C printed went to another task's log

**How it showed.** An independent test of programs found it. Of 100 resident tasks' logs, 96 lacked their line. Of shared ones, all did.

**Cause.** Only Python's streams were flushed.

**Mend.** C's are flushed too, before the first task, each answer and each fork.

**Test.** `test_what_c_prints_is_in_the_log_before_the_answer` in python/tests/test_serve.py.

**Cost.** One call for each task.
