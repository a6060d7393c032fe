# Bug 2224: a site that was cut off denied a recall

**Found by** an independent test of the archive.

**How it showed.** After `run recall` had exited 0 through Corbel, Ridgeway answered 409, "archived, and in no store".

**The cause.** That answer came from the keeper's own view.

**The mend.** Two locations must confirm the run's record first, as for a 404. Otherwise the answer is 503, for frames and for bundles.

**The test.** `TestARecallServesNoOtherBytesThanWereEvicted`.

**The cost.** A round trip for each such 409.
