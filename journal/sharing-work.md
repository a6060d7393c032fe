# Sharing work between the sites

**Problem.** Both sites get every frame, and each should be processed once. The sites' workers come and go, and their links differ from minute to minute.

**Two ways, both built.**

- *Pulled claims.* A keeper claims frames in the ledger as its slots come free, and starts them when the claim is won. Each frame has a
  first-choice keeper at each site. The two race, and the other keepers join in after 250 ms.
- *A fixed split with takeover* (`fce534b`, removed in `b423473`). Each frame has one owner among the live keepers of both sites, which starts it
  at once and does not wait for the ledger. Its claim only tells the others that the frame is under way. They take over a frame that
  has gone unclaimed for 2 s, or whose claim lapses. A site whose keepers' sessions have ended owns nothing.

The split saves a trip to the ledger on every frame, so we expected it to win when all is well.

**Measured** with `butterfly drill`: 12 streams, 3 MB/s, 2 s of work (sigma 0.3), 25 ms and 0.1% loss, links of 1.5, two slots a worker. Three runs of each.
The two binaries ran side by side on one 32-core machine that was overloaded with other work, so compare the rows, and do not trust the absolute figures.

- *Even:* 30 slots at each site, 40 s, no faults; 480 frames.
- *Uneven:* 36 slots at Ridgeway and 12 at Corbel, 70 s; 840 frames. Corbel's link sags to 40% from 10 to 25 s, half its workers vanish from 30 to 40 s, and it is cut off from 48 to 60 s.

| | | Added wait p50, s | p99 | worst | Attempts wasted |
|---|---|---|---|---|---|
| Even | pulled | 1.16, 1.23, 1.12 | 1.73, 1.81, 1.71 | **1.96, 1.91, 1.87** | 0, 0, 0 |
| | split | **1.08, 1.14, 1.09** | 1.81, 1.86, 2.11 | 2.62, 3.14, 2.89 | 0, 0, 1 |
| Uneven | pulled | **1.28, 1.32, 1.31** | **6.80, 7.57, 7.03** | 8.08, 9.55, 8.26 | **16, 13, 12** |
| | split | 1.36, 1.43, 1.45 | 8.55, 8.40, 8.84 | 10.03, 9.40, 13.11 | 40, 36, 43 |

**Pulled claims won.** The split was ahead by only 0.03 to 0.09 s at the median, and the worst wait is what counts. Even with nothing wrong, its
worst was about a second longer. Our reading, which we did not isolate: a frame waits for its owner's copy and its owner's slot, where pulling
takes whichever copy and slot come first. And an owner that starts without a claim goes on starting frames that others have taken over,
when its link is behind or cut. A takeover time other than 2 s was not tried. As it shrinks, the split turns into pulling without the guard against
doing a frame twice.

**What pulling costs.** That trip to the ledger, and nothing new starts while there is no majority: after a leader was killed in one-machine.yaml, frames
started 5 s late, on the overloaded machine. We decided against processing without claims meanwhile. A keeper cannot tell a ledger that is down from one that
only it has lost, and in the second case every such attempt is wasted.

It also costs lost races. In the virtual-time steady story, where both sites get each frame at the same instant, 720 frames took 676 lost claims; without the
250 ms head start, 1,819. A lost claim idles one slot for one trip. We did not give one site a head start too, since half the frames would pay for it.

**In a backlog** every frame is past its head start, and all keepers want the oldest. So each looks at a window of the oldest frames, wide enough for
everybody's next claim, and takes its own first. The frames of a keeper that is busy or gone stay behind until they fill the window, and then the others take them.
There is no timer for that, and no keeper needs to know another's load. The price is that *oldest first* holds only to within the window.

## Who gets a free slot, exactly

This is the detail behind [docs/passes.md](../docs/passes.md).

1. The prompt pass of the live run, and of a run that has only just ended and has at most a deadline's worth of frames left. Of these the older
   goes first, because its frames are due first.
2. The prompt passes of older runs, the oldest first.
3. All other passes, and prompt passes that hang. They share the slots equally, except that one that hangs starts only one attempt at a time at each keeper.

A frame goes to a worker on the machine that has it, by host name, if one is free. A tenth of the slots is kept free for the highest of these that has work. A prompt pass that has waited for a tenth of `deadline` stops the
youngest attempts of passes below it. If its program takes several slots, they are freed on one worker, and kept for the task that waits.
A stalled prompt pass makes room in the same way, on one worker at each keeper, to find out whether its program has been mended.

A later pass whose program takes several slots saves up those of one worker at each keeper, while it has less than its share. Prompt passes still take them.
So if a live run never leaves so many free on one worker, the pass waits for the run's end, and the other later passes do without that worker.
