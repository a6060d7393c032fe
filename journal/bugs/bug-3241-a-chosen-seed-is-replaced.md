# Bug 3241: a shared script's own seed was replaced

**How it showed.** An independent test of the mends found it. With `random.Random(42)`, all six outputs differed from those by hand.

**Cause.** The mend of 2120 seeded every generator of `random` anew, and told numpy's apart by the size of their seeds.

**Mend.** From its import on, a shared program notes which seeds came from the system, and replaces only those.

**Test.** `test_shared_tasks_draw_their_own_numbers`.

**Cost.** It wraps two functions of `random`. A generator that was made before the import keeps its state.
