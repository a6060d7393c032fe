# Bug 2102: a recall served other bytes than were evicted

**Found by** an independent test of the archive.

**How it showed.** Other bytes were sent under the names of a run on tape, which was then recalled. All 20 reads gave the later bytes.

**The cause.** Withdrawing an eviction made any stored copy count as the archived one.

**The mend.** Stored copies are compared with the manifest before the withdrawal, and a difference is a conflict. Others can come while the tape is awaited, so the record lists the frames as returning until each has been compared. Meanwhile a copy is served only if the record's extent names it, and no task reads it. Retrieving everything before the withdrawal was rejected, since a site could then not recall from the other's disks.

**The test.** `TestARecallServesNoOtherBytesThanWereEvicted`.

**The cost.** A recall lists its frames and writes to the ledger once more. A read of a frame looks at the run's record.
