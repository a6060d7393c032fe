# Bug 3969: shared tasks lost a seed that an imported module had named

**Superseded:** see [the later entry](../one-process-for-each-setup.md).

**Who found it.** An independent test of the mend of [bug 3962](bug-3962-shared-tasks-drew-the-same-numbers.md).

**How it showed.** With `SEED = 42` in a module, and `random.seed(SEED)` in its `setup`, shared tasks drew other numbers than by hand.

**Cause.** Only the literals of the running code counted, and a module's top level has run before.

**Mend.** Those at the top level of the calling module count too. All its nested literals were rejected, since a small process number would too often be among them.

**Test.** `test_shared_tasks_keep_a_seed_that_a_module_names`, which failed first.

**Cost.** A seed that is named anywhere else is lost, which is part of bug 3725.
