# Bug 887: a program that breaks has more than ten failures committed

An independent tester found it. It is the price of the mend of [bug 504](bug-504-bad-last-frames.md).

**How it shows.** A program lacked its constants from frame 4 on, and was mended after three quarters of `deadline`. By then 64 sound frames of 64 were committed as failed. Mended within half of `deadline`, it failed none.
The documents used to promise that a program that breaks commits at most ten failures. That now holds only for half of `deadline`, or while the pass is paused, or if the program fails on old frames too.

**Why no mend keeps both promises.** Compare a run whose last 64 frames are bad with a run whose frames are sound and whose program breaks at the same number. In both, the program succeeds on every old frame and fails on every new one, on every worker.
Nothing that a keeper sees differs until somebody mends the program. Promise 4 gives each frame its result within 15 minutes, in each pass, so the first run's failures must be committed by then, and so the second's are.

**Why the mend of 504 stays.** Promise 4 comes before what the other documents say. The pass says `stalled` meanwhile, each failure is listed with the program's own words, and `reprocess` can take just the failed frames.
To hold later passes for ever was weighed, since nobody is paged for them. A later pass over a run with one bad last second would then never end by itself, which is bug 504 again.

**Mended later.** The argument assumed that a failure must be plain. Such failures are now [suspect](../suspect-failures.md), and `TestSuspectFailuresAreRedoneOrAccepted` succeeds the script that showed this.
