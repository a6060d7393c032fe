# Bug 3725: a shared task lost a seed that the script chose (partly mended)

**Superseded:** see [the later entry](../one-process-for-each-setup.md).

**Who found it.** An independent test of the clients.

**How it showed.** After `random.seed(42)`, or with `PCG64(42).jumped()`, each shared task drew other numbers than by hand.

**Cause.** Python seeds its global generator anew in every fork. And `serve` went by how a generator had been made, though its state may have been set since.

**Mend.** `serve` now follows each seeding and each setting of a state in `random`, and carries a chosen global state over its forks. A state that was read from an unseeded generator stays the system's.
One of numpy's is seeded anew only if its increment or key is one that a seed of the system's gives.

**Test.** `test_shared_tasks_keep_only_a_state_that_the_script_chose`, which failed first.

**Cost.** Each fork of a script that has seeded `random` copies its state.

**Left.** numpy's MT19937 and SFC64 have no part that every draw leaves alone, so a state that was put into an unseeded one is lost. The test's case for that is expected to fail. Nor is a call of `random.seed` seen that comes before `import butterfly`.
And one whose seed is computed, or read from a file, cannot be told from one that [takes the clock](bug-3962-shared-tasks-drew-the-same-numbers.md), so each task is then seeded anew.
