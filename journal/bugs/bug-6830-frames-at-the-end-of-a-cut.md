# Bug 6830: frames that closed as a cut ended waited behind its debt

**How it showed.** At fcaa75c8, `TestLinksWhoseRouteGrowsLonger` failed with its own seed, 0. Live frames took 9.3 s at p99 while Corbel caught up, where 3.5 are allowed, and one took 15.7 s. Seeds 1 to 6 gave 2.6 to 2.9 s. No frame was refused.

**Cause.** A site that skips a frame leaves the next 16 s of that stream to the other site, as a gap. A log of every order showed that Corbel had skipped a frame of two streams in the moment before it was known to be away.
The cut lasted 10 s, so those gaps outlasted it by three. Their frames got the rank Late on a sound link, among the cut's debt, and waited for old copies that had begun.

**Wrong guesses.** We had thought that the buffer had not yet heard Corbel, or that `leftByOutage` had taken the rank Stranded from these frames since 42b41cbd. The buffer had heard it, and none of them was sent once. So this was no regression.

**Fix.** A site's return ends its gaps. That changes nothing before the return, so seed 0 has the same history up to there, and the same debt. Its p99 is now 3.1 s, and its worst frame takes 4.7.

**Tests.** `TestASiteThatComesBackSkipsNoNewFrame` tells the story with no chance in it, and failed before the fix. The simulation's test is again as it was before the bug was listed.
