# Bug 825: a keeper that was cut off denied saved frames

**How it showed.** An independent tester found it. While Corbel was cut off, one run was undeleted, and another was reopened and got a frame. Corbel answered 410 for the first, so `get` exited 4, and 404 for the second.

**Cause.** Each handler denied things by its own rule. The 410 came from the keeper's own copy of the run's record, and a silent buffer was taken for a denial if that copy said that the run had settled.

**Fix.** Every 404 and 410 about a run or a file now passes through `confirmDenial` in `keeper/behind.go`. It stands only once two locations have confirmed the run's record, and is otherwise a 503. If the record turns out to have changed, the answer is made again. A 404 with `?local=true` speaks of one site's disks, and is left alone. A buffer's silence is never a denial.

**Test.** `TestAKeeperThatIsCutOffDeniesNothing` in lab/e2e. It failed without the fix.

**Cost.** A denial takes a round trip to a second location. A site that is cut off answers 503 for a deleted run. While a buffer is away, a frame that it may have taken gets 503 even in a settled run.

**An independent tester.** The script that first showed it passes. A site that is cut off still serves its frames, outputs and catalog, and gives 404 with `?local=true`. A deleted run gives 410 with a site dark, and with the buffer away.
