# The link at true size

**The problem.** On separate machines with 50 MB frames, the [link in pieces](link-in-pieces.md) was full, but live frames waited up to 69 s, the first frames of a run took 30 s to be saved, and a GB cost 40% more CPU.
Each piece had a pooled connection to itself. The testbed's cap shows no shared delay, so the window went to its ceiling and opened about 950 connections a buffer, and TCP learned about 2 MB/s for each.
An experiment with pieces of 16 MiB and a window fixed by hand had cut the 69 s to 5.5. The task was to find such sizes with no settings.

**The design** is in [docs/links.md](../docs/links.md). Each figure below is one play. *Quarter* is quarter-size.yaml on 23 machines, or a two-minute cut of it. *Odd*, *slow* and *calm* are odd-links.yaml, slow-connections.yaml
and steady.yaml with a short outage, each on one testbed machine of eight slow cores. They chose between options, and are not results; those are in [docs/scale.md](../docs/scale.md).

## Two ways to find the window

`2a80cd1` has both, chosen by an environment variable: `LINK=DELAY=0` for the rate alone, and `LINK=T=5` for the delay alone. `3f2c4f1` removes the switches.

| | Quarter: link use; live p50; p99 while catching up | Calm: added wait p50; live p99 while catching up |
|---|---|---|
| Delay alone, as LEDBAT (the ceiling is 5 s of the link) | 1.01; 1.54 s; **68 s** | |
| Best recent rate alone, as BBR | the same as both, since this cap shows no delay | **1.05 s; 11.8 s** |
| **Both: the rate, and less if a queue shows** | 0.99; 1.07 s; 4.2 s | 0.69 s; 2.0 s |

Neither is enough. Without a sign of a queue, the delay lets everything in, and there is no order. With a real queue, the rate alone keeps it full, and the keepers' own messages wait in it.
The calm figures are from a draft a few changes before that commit.

## How many connections

This took five drafts. Only the last was committed.

| Draft | What happened |
|---|---|
| 1. The window is two round trips and 0.1 s of the rate. A connection holds what it carries in that time, and another opens when all are full | Quarter: 0.89, p50 2.1 s, p99 13.5 s, with 90 connections at 5 MB/s. On a full link every connection is slow, so more open, and all get slower |
| 2. A fixed number of connections shares that window | Slow and odd were good (2.4 and 4.0 s). Quarter fell to 170 MB/s of 430. One pair of machines carries about 130 MB/s there, so a window of two frames cannot fill the link, and then shrinks with the rate |
| 3. A copy wants its whole size of a longer window, but a connection is asked only for what keeps it busy. A slow source wants less, and a late copy gets more connections | Quarter was full, at p50 2.6 s with 200 connections; odd's p99 was 29 s. A source could want only 1.5 windows of its rate, so on a full link all of them fitted and nothing was ordered |
| 4. Three windows, and two or three connections to a copy | Quarter: p50 1.3 to 2.1 s while catching up, on 25 to 35 connections. Odd: 11 to 16 s, from single connections that stayed at 1.5 MB/s for many seconds |
| 4a. Replace a slow connection, since a new one finds its share quickly | No better anywhere. The simulation's link use fell to 0.46 on a longer route. Dropped |
| **5. As many as the quickest connection would need, and at least two. New frames count twice against old** | Odd: 5.5 s, or 32 s with a weight of 1.5 and a probe every six seconds. Quarter as above |

What we learned, in the order in which we had guessed wrongly:

1. **Rates cannot tell a full link from slow connections.** Every rule that adds connections when its own are slow runs away on a full link, and every rule that does not collapses on slow connections. The way out is a fact from another moment:
   the quickest that any connection has lately been. It is forgotten over minutes, so in a catch-up of hours with perfectly even sharing, a copy would drift up to twelve connections. We have not seen that, but have not run for hours.
2. **The window does two jobs.** It decides how many copies cross at once, which has to be 0.6 s of the link on the testbed, and how long a better copy waits, which should be short. Large pieces tie the two together. Small pieces, asked for late, part them.
   So pieces are still at most 1 MiB, where we had expected to make them 16.
3. **A probe is not free.** Widening the window every six seconds, as BBR does, upset the links that drop packets. It is now done only when one machine has had three quarters of the bytes.
4. **A least round trip that is soon forgotten creeps upwards,** until the queue that it should keep short is its baseline. It is now kept for 20 s. A longer route is noticed otherwise: the delay stays while the bytes in flight halve.
5. **A short queue and a full link pull apart.** With a target of 10 ms, steady's added wait was 0.65 s; with 15 ms, 0.82 s, but corbel-sag's link use was 0.99. The target is now 10 ms, and 20 while a debt is being repaid.

## Four faults beside the window

- **Orders that were sent just before a cut arrive just after it,** since the kernel goes on sending what a closed socket holds. They were cancelled at once, but had lent their rank for good, and a site's oldest frames went before its live ones for ten seconds. A rank is now lent only while its asker waits.
- **A buffer with many late copies on order sent its live ones by way of the other site,** which cost each 0.6 s. Only recent live orders now count as a sign that its own link is short.
- **The newest frames of a run lost their place when it ended,** and waited behind the whole debt.
- **One slow answer from a keeper made a store give itself credit for two seconds.** On a lossy network most stores were doing so, and those with old copies took the link from a full buffer's first copies.
  A keeper is now passed over only until it answers, and meanwhile a store helps itself only to first copies and outputs. The faults of the kept schedule `random-21.json` broke promise 6 with 4 of 40 seeds before, and with **5 of 96** after.
  Those five all come six to ten seconds after a second cut, while the buffers are still nearly full from the first and one link of 1.2 is left. That is [the old weakness](full-buffers.md), and it is not mended.

## What it costs

These are CPU seconds for each GB from `bench --size-sigma 0.3`, in alternating runs on 32 cores. Each row is a sitting of its own.

| Frames | This link | Against |
|---|---|---|
| 50 MB | `aabe809`: 8.22, 8.11, 9.06; a store's peak 156 to 163 MB | `04ddb46`, the link in pieces: 14.11, 12.79, 11.92; 385 to 526 MB |
| 50 MB | an early draft, which is not on main: 9.19, 8.66, 8.21 | `58c55f6`, the cheapest: 8.06, 7.98, 7.46 |
| 1 MB | the same draft: 12.25, 11.83, 11.85 | `58c55f6`: 10.89, 12.22, 11.23 |
| 50 MB | `f39b286`: 8.96, 9.23, 8.25 | `9644c20`, the baseline: 9.13, 9.30, 9.41 |
| 1 MB | `f39b286`: 12.18, 12.49, 12.67 | `9644c20`: 14.67, 15.58, 15.05 |

The rate did not rise: 0.60 to 0.66 GB/s in the first row, against 0.65 to 0.68.

## What was not done

- **Pieces are not written where they belong as they arrive.** XXH3 needs the bytes in order, so that would mean reading most of them back, or trusting block checksums in place of the frame's. A piece is read straight into the disk's own memory,
  and up to 64 MiB of early ones wait there.
- A frame is not forwarded while it is arriving.

## Tests

The package's model now has pipelined connections. Its old tests keep their limits, except that those about requests and their memory were rewritten for connections.
**Its margin is thin.** The test that every single second uses 0.95 of the link passed for 5 of 96 combinations of the constants that we tried, and most of the others missed by a few hundredths in a few seconds.
So a small change may fail it without being worse on a real link, and passing it is weak evidence. The constants were then checked on real machines and in the simulation.
The simulation's harder links and its jam are in CI, where [one of them failed](three-tenths-of-the-rate.md#a-test-that-fails). In its even contest of 32 schedules we refused 115 frames, 2 of them late, and the plain sender 156 and 13.
