# Bug 106: "Both sites are up to date" was said with frames still owed

**How it showed.** An independent review replaced a disk at each site in turn, and waited for that sentence in between, as operations.md says. With slow repair, 9 to 25 of 96 saved frames were destroyed.

**The cause.** A site was behind only if its debt had lasted 10 s and was larger than 10 s of new frames. That compared two counts, so old frames hid among live ones. Only the raw frames of runs that were not deleted were counted at all.

**The fix.** `catalog.View.Debt` goes by names. A site is behind if it lacks any frame, output, file or pack, in any run, also one in its grace, or a late frame of a purged one, or the second content of a name that some store has twice. Only what is on its way for the
first time is left out: it was first heard of in the last 10 s, its buffer has not let it go as held, and no machine has come, gone or restarted since. Such an event also has the status judged anew, where it could be a second old.

**The tests.** `TestASiteIsNotUpToDateWithoutARunInItsGrace` failed before, on a real cluster. The rules are in `TestWhatAReplacedDiskHadIsOwedAtOnce`, `TestAFrameIsOwedOnceItIsNoLongerOnItsWay`, `TestASiteIsOwedEachContentOfAName` and `TestTheSmallestDebtIsSeenAtOnceBesideLiveFrames`.

**The cost.** For a moment after a machine comes or goes, live frames count as owed, and the verdict may warn. `debt_bytes` now includes outputs and files.

**A hole in that fix.** An independent review found the sentence said while each site had another content under one name, and the only copy of it. Names cannot show that, so the sentence now also waits until
the keeper's own auditor has found each pair of copies to agree. `TestTheSitesAreNotUpToDateWhileEachHasAnotherContent` failed before, and `TestANameIsInDoubtUntilItsCopiesAreKnownToAgree` has the rule.
The cost is that every keeper compares every stream, where each did only its share, and that the sentence comes two or three seconds later after a restart or a repair.

The same review followed operations.md under load, with slow repair. It replaced a store's disks at each site in turn, drained and removed a store, retired a buffer, and then destroyed Ridgeway. Corbel had all 424 frames.
