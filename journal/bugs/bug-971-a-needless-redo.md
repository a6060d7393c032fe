# Bug 971: work is repeated after two outages in a row (open in part)

**How it shows.** Ridgeway is cut off from 15 to 45 s, and Corbel from 80 to 105 s, before Ridgeway has been repaid. 5,760 results take 6,460 attempts.

**Cause.** We first guessed at busy stores or lost claims, but those explain only the 53 attempts that were repeated at the cuts. The other 647 came between 110 and 170 s, each about 100 s after its first.
They are for frames that Corbel processed during the first cut. We infer a redo: during the second cut Ridgeway cannot read their outputs, and it lacks the frames too.
So the redo can run only once Corbel is back, when nobody needs it. It takes a `store_grace` that is shorter than the outage.

**Fix.** Silence begins no redo of a task whose frames are out of reach too. Going by the saved and held frames changed nothing, so the rule goes by all that have been seen.

**Test.** `TestOutputsAreNotRedoneWhileTheirFramesAreOutOfReach` had 186 attempts for 96 frames, and now has at most 120.

**What is left.** Played again on six cores, the drill took 6,120 attempts, where 6,048 are allowed. About 300 were a redo of the run's first 20 seconds. Ridgeway had those frames when Corbel went dark, but not their outputs,
since its backfill had got next to none of the link. [The scheduler's trial 17](../scheduler.md#a-second-round) is the likely reason.

`TestOutputsThatASiteIsOwedAreNotMadeAgain` shows such a redo, and is expected to fail.
