# Bug 3989: one keeper's draft file gave a run loss records for a stream that the cluster never had

**Who found it.** An independent test of [bug 3985](bug-3985-an-opening-just-before-an-edited-file.md)'s mend, which bred it.

**How it showed.** A keeper restarted with a file that was never applied, while the ledger was away. A run was opened there. The file was then refused, but the run had its stream, and every number of that was called lost.

**The cause.** The opening heeded any edited file that had yet to be compared with the map.

**The mend.** It heeds only one with which a buffer or a store in another location has started too, as a change of the map needs.

**The test.** `TestAnOpeningTakesNothingFromOneKeepersDraft`.
