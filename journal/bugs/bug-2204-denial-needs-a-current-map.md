# Bug 2204: a keeper with an old map denied saved frames (mended)

**Who found it.** An independent reading of the limits that the journal admits.

**How it showed.** Ridgeway and a buffer were cut off, and a stream moved to a new buffer. Ridgeway said that 5 saved frames were never sent, and listed them as lost.

**The cause.** A keeper took its map for the newest unless a machine that it heard had a newer one.

**The mend.** A denial now needs the ledger's majority to confirm the map, or else an answer from every store. Before a 404 the keeper asks the ledger, and the stores if that takes over a second.
For loss records it asks the ledger twice a second, but only while a store is silent. Going by the keeper's session in the ledger was rejected, since that outlasts a cut by five seconds.

**The test** is `TestWitnessesDenyNothingUnderAMapThatMayBeOld`. It fails without the mend.

**The cost.** A 404 for a frame that was never sent takes one read of the ledger. With a silent store and no majority, the answer is 503, and gaps stay `unknown`.
