# Bug 3566: a buffer's disk that was replaced before a run gave that run loss records

**Ended by [extents](../extents.md).** What follows is the history.

An independent test of [bug 3163](bug-3163-joined-streams-after-restarts.md)'s mend found it.

**How it showed.** The disk was replaced while the ledger had no majority, and a run began. Once the ledger was back, a stream that had joined got loss records for seven numbers that it never had.

**Cause.** A keeper marked the runs that were open when it could read the ledger's memo.

**Mend.** It marks only those that there were when it first heard the buffer's new life.

**Test.** `TestADiskThatWasLostBeforeARunCostsItNothing` has the catalog's part.

**Cost.** None.
