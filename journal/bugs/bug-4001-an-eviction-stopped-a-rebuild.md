# Bug 4001: a lost frame was never rebuilt if another of its group was evicted

**Who found it.** A reading of the catalog, after the mend of [bug 3421](bug-3421-keepers-key-removes-outputs.md).

**How it showed.** In the catalog alone. A group had a frame that one site had evicted, and another that only the parity's site had. Their store was lost.
The second frame was not rebuilt, although the parity and all the other rows were there. Nor was it called lost, and the rest of its group could be evicted, which would have destroyed it.
The other site's eviction is enough for that, since it waits for no parity of this site's.

**Cause.** An evicted frame must not be rebuilt. That was judged by rows: if any row that lacked a frame had an evicted one, the whole group counted as lacking nothing.

**Mend.** It is judged by frames. An evicted frame costs its group a row like any other, and only it is left out of the rebuild. So it is in the question of whether a draining store's parity could still rebuild a frame that is on record as destroyed.

**Cost.** None.

**Test.** `TestALostFrameIsRebuiltThoughAnotherOfItsGroupIsEvicted` fails without the mend: for one row and for two parities, with the eviction at either site. It was not played on real processes.
