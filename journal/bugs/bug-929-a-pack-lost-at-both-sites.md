# Bug 929: a pack of results can be lost with one store at each site

**How it showed.** The search of new seeds found it, in seed 4200181 of `AnySchedule`. A store of Ridgeway went down and came back with a disk that was six seconds old. While it was down, a store of Corbel was emptied.
From then on, the listing of the prompt pass got 503, because a pack had no copy. Without either of the two faults the schedule passes. It has not been played on real processes.

**The cause.** A pack leaves the ledger once each site has a copy, so it is as safe as a saved frame, and no safer. We infer that those two stores had this one's copies: the simulation's log does not name packs.
That takes a failure in two locations, which [the promises](../../docs/promises.md) exclude for frames. But a destroyed frame gets a loss record, and the rest of its run can be read. A lost pack fails its whole pass's listing. No answer is wrong.

**Fix.** A pack goes to two stores of each site before it leaves the ledger, and repair keeps it on two. Both copies are primary, so no rule for dropping had to change. A site with one store keeps one.

If all four are destroyed, the pack gets a loss record like a frame. A listing then gives the results before it, and answers 410 with their number and a cursor for the rest.
Passing over the gap unasked was rejected, since a short listing would pass for a whole one. Writing the pack again from a keeper's memory was not built: it helps only the newest packs, and only until the keepers restart.

**A single result** of a lost pack at first still got 503 for ever, since four places each gave that status to any failure. They now share one function, which answers 410 once the pack has its loss record, and says to reprocess the run (`TestAResultOfALostPackIsGoneAndOneOfASilentStoreIsNot`). That was not enough on real processes: with every store emptied, nobody knew of the pack, so it got no loss record. A keeper that reads a pack now tells its catalog that the pack should exist. Making the results again under their own names would give a frame two.

**Tests.** `TestEachSiteKeepsAPackOnTwoStores`, `TestALostPackIsAGapAndASilentStoreIsNot`, and the seed, as `TestAPackOutlastsTheLossOfAStoreAtEachSite`. The seed alone proves little, since any change shifts its timing.
