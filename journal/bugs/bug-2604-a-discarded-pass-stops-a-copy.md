# Bug 2604: a discarded pass stopped every recursive copy of its run

**Who found it.** An independent test of the clients.

**How it showed.** `gfal-copy` and `fs.get` each failed with 410, and 0 of 10 raw frames.

**Cause.** Both trees listed the pass, and refused all below it.

**Mend.** A run's directory leaves out discarded passes, as the list of runs leaves out deleted ones. Nothing that exists is left out, and a copy of the pass itself still fails.

**Test.** `TestARecursiveCopyIsWholeOrFails`, and python/tests/test_replaced_copies.py.

**Cost.** None.
