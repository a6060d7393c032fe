# Bug 3962: with a seed from the clock, all shared tasks drew the same numbers

**Superseded:** see [the later entry](../one-process-for-each-setup.md).

**Who found it.** An independent test of the mend of [bug 3725](bug-3725-a-shared-task-lost-its-seed.md).

**How it showed.** After `random.seed(time.time_ns())`, eight shared tasks made two different draws, one for each worker. The last release made eight.

**Cause.** Any argument of `random.seed` counted as a seed that is the same at every start.

**Mend.** The global generator keeps only a seed that is written down: as a literal in the calling code, a word of the command, a variable of the environment, or a parameter of the pass. After any other, each fork is seeded anew, as in the last release.

**Rejected.** To recognise seeds from the clock: they can be scaled and mixed at will, and a miss gives the harmful error. To undo the mend of 3725: `random.seed(42)` is the commonest case.

**Tests.** Two more cases of `test_shared_tasks_keep_only_a_state_that_the_script_chose` fail without the mend. `test_shared_tasks_keep_a_seed_from_their_parameters` guards the other side.

**Cost.** A seed that is computed, or read from a file, is lost again. That is part of bug 3725.
