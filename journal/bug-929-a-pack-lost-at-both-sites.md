# Bug 929: a pack of results can be lost with one store at each site (open)

**How it showed.** The search of new seeds found it, in seed 4200181 of `AnySchedule`. A store of Ridgeway went down and came back with a disk that was six seconds old. While it was down, a store of Corbel was emptied.
From then on, the listing of the prompt pass got 503, because a pack had no copy. Without either of the two faults the schedule passes. It has not been played on real processes.

**The cause.** A pack leaves the ledger once each site has a copy, so it is as safe as a saved frame, and no safer. We infer that those two stores had this one's copies: the simulation's log does not name packs.
That takes a failure in two locations, which [the promises](../docs/promises.md) exclude for frames. But a destroyed frame gets a loss record, and the rest of its run can be read. A lost pack fails its whole pass's listing. No answer is wrong.

**No mend was tried.** A keeper has the newest packed results in memory, and could write such a pack again.

**The test.** `TestAPackLosesItsCopyAtEachSite` in lab/sim is expected to fail. Any change to a role shifts its timing, so it can come to pass without a mend.
