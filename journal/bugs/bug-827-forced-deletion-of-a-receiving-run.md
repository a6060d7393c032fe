# Bug 827: `run delete --force` deleted a run that was receiving frames

**How it showed.** An independent tester found it. The run had been ended with a length that its detector had not reached yet.

**The cause.** An ended run counted as receiving only if frames came beyond its end.

**The fix.** A run that is growing and has not settled is refused too.

**The test.** `TestARunThatIsEndedAheadOfItsDetectorIsNotDeleted` failed before.

**The cost.** Such a deletion must wait until the run has been quiet for a few periods.

**An independent tester** played its script, which held, and found that the run is still deleted some seconds later, once it has settled (bug 858).
