# Bug 2208: `run delete` and `run reopen` both succeeded (mended)

**Who found it.** An independent test of disasters and commands that cross.

**How it showed.** Given at once, both exited 0 for 7 of 10 runs. The run was then open and deleted, and its next frames got no result. A new pass slipped through in the same way.

**The cause.** The deletion made its checks, asked the stores, and then wrote without looking again.

**The mend.** The step in the ledger compares the run's opening, end and number of passes with those from before the checks. If they differ it answers 503, and the client's next try meets the true refusal.
A pass is not in the run's record, so the transaction that begins one now rewrites that record unchanged, and refuses a deleted run. Of the two, the later has then seen the other. The prompt pass is left out, since it begins with its run.
`--now` also judges the archive's demand in its step. It could exit 0 without purging.

**The tests** are `TestADeletionIsNotRecordedForARunThatHasChangedSinceItsCheck` and `TestOfANewPassAndADeletionTheLaterHasSeenTheOther`. Both fail without the mend.

**The cost.** One more key is written when a later pass begins.
