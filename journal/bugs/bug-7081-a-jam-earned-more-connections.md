# Bug 7081: a jam's round trip earned its copies more connections

**Problem.** `TestLinksDoNotFeedAJam` failed in three of nine seeds. We first suspected [the wider bound on a store's wants](../the-long-tail.md), but two seeds played exactly the same without it.

A trace showed a store's busy connections double seven seconds into the jam, with no new copy begun. By our reading of `widen`, the store had by then taken the jam's round trip for the route's own. The quickest connection's depth then had to last three times as long, so each copy seemed to need three times the connections.

**Mend.** Beyond a round trip of 300 ms, a source gets connections only for what it delivers in 1.8 s. Nearer routes are as before.

| Rule | The most connections sending into the jam, by seed |
|---|---|
| Before | 285, 183, 212, 225, 248, 220, 249, 226, 222 |
| [A long round trip counts only if the quickest connection had one too](bug-7081-first-trial.patch), on c8fdf476 | 211, 205, 173, 185, 216, 206, 183, 190, 141; but 248 once 03760f45 had changed the timings |
| **The mend**, with seeds 0 to 4 and 6, after 03760f45 | 203, 207, 220, 207, 214, 210 |

The test's limit depends on its control, and was 228 to 273.

**Its cost.** The slowest live frame took 4 to 13 s in those six plays. In seed 0 it took 13.1 s, where it had taken 4.4, and catching up took 23 s as before. We did not measure a sound route of over 300 ms in the simulation or on real hosts.

**A second reader's doubt, by reading alone.** The capped bytes also decide whether a copy gets its second connection. A source whose first connection crawls after a loss has a low rate, so beyond 300 ms it can lose just the connection that was meant to rescue it. That may be the cost above. The unit test's source has no connection, so it does not reach that rule.
