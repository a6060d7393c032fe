# Bug 2020: a scrub that failed said nothing

**Found by** an independent test of the archive.

**How it showed.** An archive answered 403 about a run for six scrub periods. Nothing was logged, and `status --check` exited 0.

**The cause.** The scrub dropped every error, and went by the wall clock, so it also skipped a run whose moment fell in an outage.

**The mend.** It is a chore like the others. The run's record says when its last whole check began, and it is due a period later until it has passed.

**The test.** `TestTheScrubReplacesAllThatIsLostAndSaysWhenItCannot`.

**The cost.** One write to the ledger for each run, site and period.
