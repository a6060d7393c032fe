# A late buffer sends each frame once, and chooses stores by their speed

[A short uplink](a-short-uplink.md) has since replaced the rules of trials 4 to 6, and moves copies that have begun.

**Problem.** Butterfly survived machines that die, and did badly with machines that are only slow. With the readout capped at 1.2 times the data rate, live frames took 63 s at p99, and a catch-up took 4.9 times what the link allows. On the testbed, 25 frames were refused at 0.9 GB/s.
The split was meant for that case, but a frame's second copy still came from the buffer after two seconds, and busy stores barred it. [Flow control](../docs/links.md#late-buffers) describes what replaced it.

## What each rule gains

Each figure is one play of `TestSweepPoint` with twelve streams. "Before" is `8af883bb`. The last two small changes, 9 and 10 below, came after these plays.

| Story | Figure | Before | Now | Now, without the rule |
|---|---|---|---|---|
| Uplinks of 1.1, 1.3 and 1.5 | p99 of their frames | 90 s | 5.1 s | 63 s with neither rule |
| The readout at 1.2, and 20 dark seconds | live p99; link use | 37 s; 0.56 | 5.5 s in one build and 15.6 in the next; 0.90 | |
| One store in five at a quarter | p99 of its frames; of the rest | 6.2; 3.6 s | 4.3; 2.2 s | 9.9; 6.6 s without the choice by speed |
| Equal machines, the testbed's faults | live p99; catch-up; extra copies | 3.1 s; 47 s; 226 | 3.5 s; 45 s; 241 | 3.3 s; 46 s; 230 |
| Both links at 40% | live p99 afterwards | 7.2 s | 3.5 s, on an earlier build | 7.8 s with the second copy at rank Late |
| 24 streams, short uplinks, a slow store, noise and the testbed's faults | refused; live p99 in the catch-up | 7; 30 s | 0; 11 s, on an earlier build | |

On real processes, on four cores of a very busy machine:

| `short-uplinks.yaml` | Live p50; p99 | Catch-up over what the link allows |
|---|---|---|
| Before | 11 s; 63 s | 4.9 |
| An earlier build | 1.2 s; 8.1 s | 1.8 |
| The last that was played | 1.2 s; 6.0 s | 1.5 |

**The aims of 6 s and 1.3 are missed.** We infer that a site's one window is the reason: first copies from a short uplink fill it while they crawl, and the quick copies from the other site wait behind them.

**Sending yields to uploads.** With a buffer held to 0.16 cores and frames of 20 MB, a PUT took 3.8 s at the median and 6.8 s at worst. With the gate it took 0.8 and 1.7 s, and the buffer's peak memory fell from 625 MB to 488. Transit rose from 5.9 s to 9.7, so we made the gate look less often, and did not measure again.

**Scatter.** With one slow store in five and time to spare at the others, the stores had 272 ranges for 1,440 copies, against 221 without the rules. On busy stores the older rule, which spreads frames by load, matters far more: 1,249 ranges for 2,880 copies without the choice by speed, and 1,435 with it. Sending once makes stores busier, so short uplinks went from 772 ranges to 1,245. Nobody has measured a whole run.

**Memory.** The parities under way could take 1 GB for each site, and now take at most about half of that. Uploads keep their frames in memory until they are durable, so slow PUTs cost memory too. Which of the two made the testbed's 1.9 GB was not measured. Connections are still bounded only by the stores' 32 for each source.

## Trials

The hard part is to tell a short uplink from stores that are the limit. Frames are late either way, and sending once helps only the first.

1. **Lateness by the quickest copy so far.** A short uplink makes even that slow, so it took six seconds to notice. A fixed 1.5 s, plus a second for each 100 MB, takes two. Asking whether each site has some late frame gained nothing.
2. **As many orders as before.** Copies share an uplink by connection and not by age, so old frames crawled beside new ones. One order a stream took p99 from 16 s to 6.
3. **The second copy at rank Live** gained little, and with both links short it took p99 from 8 s to 18. Rank Stranded, just below the first copies, was better than Late in most plays.
4. **Stopping while both sites' mean use was over 0.85.** Backfill fills stores too, so short buffers sent twice through every catch-up: 22 s at p99. Going on while the stores' own copies are on time gave 11 s.
5. **That mean was also too slow.** With one stream on tight machines, 5 of 10 timings refused a frame late, against none before. The last word of the stores that have the buffer's orders does better.
6. **Stopping whenever a third of the stores are busy,** as the split did, left the buffer of bug 1440 78 to 100% full. So stores now say *full* apart from *busy*. Also counting the time for which copies wait for a disk gained nothing.
7. **Rescuing any crossing frame that the other site had overtaken** sent frames twice on an uplink of 1.1. The wait now grows with what has been read.
8. **Leaving a store that one order showed 1.7 times as slow** herded eight of twelve streams on one of three equal stores, and `TestLinksThatDropPacketsAndShowNoDelay` failed. An order now counts for a third, and the factor is 2.
9. **Weighing every store's load by its speed** counts its queue twice. Bug 3061's short schedule refused a frame with that. Only a clearly slow store is weighed now.
10. **Keepers raced the buffer.** After a backlog, a frame was overdue as soon as the other site had it, and was written to two stores. `TestNoOverloadOutlastsItsCause` caught one. Its time now begins anew at that moment.

## What is left

- A copy that has begun at a slow store is finished there. Behind a short uplink all orders are slow, which hides a slow store.
- A buffer whose stores are full before it is first late sends twice, even if its uplink is short too.
- `TestSlowMachines` excuses late results and late refusals as bugs 3061 and 3063. Of its first 60 seeds none needed that, and on an earlier build one of 40 did.
