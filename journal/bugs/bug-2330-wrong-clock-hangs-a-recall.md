# Bug 2330: a wrong clock made a recall wait for ever

**Found by** an independent test of the archive.

**How it showed.** With its keeper's clock 25 h ahead, Corbel recalled none of 20 frames.

**The cause.** One keeper stamped a recall, and another compared that with its own clock.

**The mend.** Recalls are numbered in the ledger. One lapses by the time that has passed at a keeper since it saw it served, or first saw it waiting.

**The test.** `TestAKeeperWithAWrongClockRecallsToo`.

**The cost.** `keep_recalled` begins again when a keeper restarts or takes over.
