# Bug 3028: the printed redos use up a run's passes

**Who found it.** An independent test of the reading clients.

**How it showed.** With 240 streams and a corrected end, the 99th redo was refused, with 142 results still incomplete.

**Cause.** By reading: each printed command covers one group, and redos count against the run's limit.

**Fix.** The command names every group in which that span awaits a redo. Exempting redos from the limit was rejected, since a physicist can make incomplete results at will.

**Test.** `TestOneRedoMendsASpanInAllGroups`.

**Cost.** Showing an incomplete result judges its span in the other groups too, once for each listing.
