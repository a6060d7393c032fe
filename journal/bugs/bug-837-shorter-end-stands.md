# Bug 837: of two ends that were given apart, the shorter stood

**How it showed.** An independent tester found it. Corbel was cut off, and was told 2 frames and then 3. Ridgeway was told the true 6. When the link returned the run had 3 frames, and `wait` exited 0.

**Cause.** Of two ends, the one with more corrections stood, although those corrections had never seen the other end.

**Fix.** A run's record lists its ends, and a correction marks those that it saw as withdrawn. Of the rest the longest stands (`inventory/ends.go`).
A run that has had no end since its last correction is open, as before. A count for each site would not do, since two keepers of a site can be apart too.

**Test.** `TestACorrectionWithdrawsOnlyTheEndsThatItSaw`.

**Cost.** A few bytes in the record for each correction, and none for a run that was ended once. A wrong long end that a correction never saw now stands, and must be corrected again.
The same length after as many corrections counts as one end. So if a cut-off site is told 6 and then 3, and the other is told 6, then 3 stands: that cannot be told from one request that reached both.

**An independent tester.** The script that first showed it passes. So do both cases of bug 818, whose loss records go by the end that stands.

**Still open.** `scripts/known-bugs 837` is expected to fail: Corbel is told 6 and then 3, the run has 3 of its 6 frames, and `wait` exits 0.

No keeper can mend that with today's requests. A client that gives up one site and asks the other leaves the same two records, and there the correction must stand, or a late request would undo a later command (bug 835).
Each command would have to carry a number of its own, and the run's record keep it with the end. That changes the clients, the interface and the record, and was not tried.

**Closed** by [keeping runs in the ledger](../runs-in-the-ledger.md). A correction now needs the ledger, and an end that loses raises an alarm. The script's successor is in lab/e2e/run_queue_test.go.
