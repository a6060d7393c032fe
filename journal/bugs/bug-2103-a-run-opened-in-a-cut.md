# Bug 2103: a run that was opened in a cut got an old calibration

**Who found it.** An independent check of a recorded history.

**How it showed.** Run 4 was opened at a site that had been cut off during runs 2 and 3. It was processed with run 2's calibration, and run 5 with run 3's.

**Cause.** The opening carried a `Sequence` from its keeper's stale view, and the ledger kept that. A confirmed opening also drew its number before its keeper had caught up.

**Fix.** A run gets its place as the ledger takes its opening. A queued opening keeps its own number unless a confirmed opening has reached it. It then goes where the run's first frame was seen, or last if its frames are still to come.
No calibration is chosen for a run whose opening is still queued.

Putting every queued opening last was rejected. After an outage of the ledger, several are taken at once, in no order, and their own numbers are then the only record of how they followed each other.

**Test.** `TestARunThatIsOpenedInACutComesAfterTheRunsThatItsSiteMissed`.

**Cost.** Taking a queued opening reads each run's record once.
