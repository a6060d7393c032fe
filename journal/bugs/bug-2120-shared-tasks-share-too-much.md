# Bug 2120: shared tasks had one position in a file, and drew the same numbers

**How it showed.** An independent test of programs found it. With one open table, all 40 outputs were wrong. With numpy's generator, 40 tasks drew two different numbers.

**Cause.** Forks share open files and pipes, and copy generators.

**Mend.** Each fork opens its readable files anew, and copies a nameless one. It breaks off inherited connections and readable pipes, so that their use fails the task. Refusing every program that has one was rejected, because libraries keep many that no task uses. Generators are found once, among the collector's objects, and seeded anew in each task. One of numpy's that the script seeded is left alone, so that it still gives what it gives by hand. Those of `random` were all seeded anew, which was [bug 3241](bug-3241-a-chosen-seed-is-replaced.md).

**Test.** The three `test_shared_tasks_` tests in python/tests/test_serve.py.

**Cost.** Each task lists its descriptors. It was not timed.
