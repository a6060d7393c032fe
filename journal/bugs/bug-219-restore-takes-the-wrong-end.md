# Bug 219: a restore took the wrong end, and its tasks ran without their inputs

**How it showed.** After a run's end was corrected and it was copied again, `run restore` refused the archive's files and blamed the newer ones. Without those it restored 12 of 20 frames. Apart from that, a slow restore gave a grouped prompt pass 1 input of 4.

**The causes.** The command demanded that all indexes describe the run alike, and nothing in an index said which end was the newer. A prompt task does without an input after half of `deadline`, but a restore sends one stream after another.

**The fix.** An index has the number of its run's `corrections`. The restore takes the newest end, and the bundles with that end must cover the run. Passes with groups, a span or an input do not begin on a restored run until it has ended.

**The tests.** `TestARestoreTakesTheNewestEnd` and `TestARestoredRunsTasksWaitForTheRestore` in lab/e2e.

**Review.** An independent review restored a run with a grouped pass while one site was dark, and every task had all its inputs. The wait for an input begins only at the end, so the last frames are not overdue.

**The cost.** The bundles of a run whose end was corrected get new names once, so such a run that is not yet deleted must be copied again. Other runs' bundles are unchanged. Between bundles from before this change, the longer end stands.
A restore that is given only the older bundles cannot know that there are newer ones.
