# Bug 2326: a stray frame number exhausted readers

**How it showed.** An independent test of the clients found it. With one frame numbered 1,800,000,000, Python's listing of four frames ran out of 2 GB.

**Cause.** It made a set of every number. Both manifests, and so `get --dir`, walked them all too.

**Mend.** Listings keep gaps as ranges. A manifest promises a row for each frame, but that of an open run is incomplete anyway, so there a gap of over 2^20 frames has one row. A refusal was rejected, since it would keep the other frames from `get`.

**Test.** `test_a_stray_number_costs_readers_nothing`.

**Cost.** One more threshold.
