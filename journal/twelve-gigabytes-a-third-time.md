# Twelve gigabytes a second, a third time

**Problem.** The [second play](twelve-gigabytes-again.md) at Halcyon's rate failed at four buffers whose hosts were starved. Each had two streams, and its detector used no standby.

## The questions that only more machines can answer

1. Does 12 GB/s pass when each buffer has one stream?
2. Do the sag and the outage pass [at their true length](true-length.md), with 240 streams? Each needs about 25 cores for one to two and a half hours, which the one large machine could not spare.

## The layout

The testbed gives 500 hosts, and about one in 27 is starved for up to a minute, which no survey foretells.

| Layout | Why, or why not |
|---|---|
| 120 buffers, with standbys | The worst host sent 59 MB/s, and its detector makes 100. A standby is reached through the same starved tunnel |
| The same, with the detectors on hosts of their own | It adds 120 hosts, which starve as often, and half as much again of traffic at each buffer |
| A buffer and a store of Ridgeway on each of 240 hosts | A starved host's store would take from the 50 MB/s that its buffer must have |
| small-hosts' longer story | Its 280 s need about 420 stores for their disks alone |
| **240 buffers and 234 stores** | A buffer needs only 50 MB/s to survive. The stores have less to spare, but they stand in for each other |

[true-rate-240](../scenarios/testbed/true-rate-240.yaml) has true-rate-80's load, faults, expectations and 15 s of room. It is easier on each buffer, and harder on each store than the second play was.

## With standbys, or without

We had meant to use standbys. But the simulation showed that they [take frames beside sound buffers](the-long-tail.md#what-is-left), which costs extra copies at stores that have little to spare.
So a fifteenth of the play ran both ways, once each, on the same 36 hosts at 115e2b5f. Both passed with no refusal.

| | [With](twelve-gigabytes-a-third-time/fifteenth-with-standbys.txt) | [Without](twelve-gigabytes-a-third-time/fifteenth-without-standbys.txt) |
|---|---|---|
| Live transit at p99; while catching up | 14.9 s; 17.2 s | 7.6 s; 11.2 s |
| Catch-up, where the link allows 29.8 s | 51.2 s | 43.0 s |
| Own wait at p99; worst | 9.7 s; 16.6 s | 7.8 s; 20.2 s |
| The fullest buffer | 80% | 77% |
| Ridgeway's intake in the cut, for 800 MB/s of frames | 970 MB/s | 870 MB/s |

**Chosen:** no standbys, as in true-rate-80. A detector that shares a starved host cannot reach one any better than its buffer can reach a store.
These were also the first plays on real hosts of [the mend of the long tail](the-long-tail.md). The last rehearsal of this size, with two streams to a buffer, had a p99 of 24 s.

## The plays

**Both failed.** Each column is one play of 4e08e1ce, on 485 hosts with packets of 9,000 bytes. In the survey the median host sent about 240 MB/s. Plain TCP filled Corbel's cap, with 17.9 GB/s of 18. Ridgeway's link had no cap and no delay, and one frame in 256 was read back.
We listed the hosts by hand: for the first play the survey's best went to the buffers, and for the second those that the first play had starved least. The first play's sag ended up to 9 s late, and both were judged with `--slack 9s`.

The first play lost so little that we tried standbys after all. That was a wrong guess.

| | [As in the file](twelve-gigabytes-a-third-time/true-rate-240.txt) | [With standbys](twelve-gigabytes-a-third-time/true-rate-240-with-standbys.txt) | Aim |
|---|---|---|---|
| Frames refused or timed out, of 28,800 | **19,** at 3 buffers | **132,** at 12 | none |
| Other promises broken | none | none | none |
| Live transit: p50; p99 while catching up | 2.1 s; **28 s** | 2.8 s; **52 s** | p99 of 3 s |
| Own wait: p50; worst | **26 s; 110 s** | **26 s; 105 s** | worst of 10 s |
| Catch-up, over what the link allows | **2.8** | **4.7** | 1.2 |
| Link use | **0.67** | **0.69** | 0.95 |
| The cut, planned for 55 to 73 s | 65 to 86 s | 58 to 76 s | |

### Where the time went

| | As in the file | With standbys |
|---|---|---|
| Until both sites had every byte | 190 s | 223 s |
| The limit: when a full link would have repaid the cut | about 130 s | about 121 s, when the last frame had crossed |
| Buffers were empty: half, nine tenths, the last | 132, 151, 174 s | 132, 148, 220 s |
| Ridgeway's stores had their last byte | 163, 170, 181 s | 172, 190, 221 s |
| Corbel's stores had theirs | 169, 181, 190 s | 173, 186, 223 s |
| A frame's transit; its added wait: median and p99 | 2.1 and 23 s; 26 and 66 s | 2.8 and 45 s; 26 and 72 s |
| The median buffer's host: in programs, in the kernel, stolen, idle | 9, 24, 7, 59% | 10, 28, 7, 54% |
| The same, of Ridgeway's stores | 10, 35, 9, 40% | 11, 35, 12, 39% |
| The same, of Corbel's | 10, 31, 7, 49% | 9, 29, 9, 50% |
| A buffer's highest fill: median, and nine tenths | 90, 99% | 85, 98% |

The first limit counts 21 dark seconds of 12.6 GB/s, repaid from 86 s on at the 6 GB/s that the cap leaves. The hosts' shares are over the whole time, and they waited 1% for their disks.

**Ridgeway's stores were the limit.** The verdict named their networks in every step from 10 s to 150 s of the first play. A host's tunnel fills while it still has idle cores, and these stores also serve their workers' reads.
So results fell half a minute behind, and the median buffer filled to 90%. We had reckoned that the stores had a margin of 1.65. That counted each host at its survey's speed, in and out together, and left out parity and backfill.

**Why the last were last, and why frames were lost.** In the first play the three buffers' hosts each lost two thirds of their processor time for 20 s or more, and sent as little as 31 MB/s. A buffer that was already nearly full had no room to ride that out.
In the second, one host lost half of its time throughout and sent about 25 MB/s. Its detector had 76 of the losses, and its buffer was the last to empty, a minute after the others.

**Standbys made it worse.** Ridgeway took 17.7 GB/s in the cut, where it had taken 15.0. All 132 losses were senders that had no answer in 15 s, and two of the twelve hosts were not starved at all.
We did not trace why those found no buffer, and it is listed as 6833.

**A play does not foretell stolen time either.** No buffer's host in the second play had lost over a fifth of its time in the first. Two that now lost 39 and 51% had lost 1%.

## What stands in the way

Five hundred of these hosts cannot have both one stream to a buffer and enough stores. With 120 buffers and 300 stores, starved buffers lost 127 frames or more. With 240 and 234, full stores left starved buffers no room, and they lost 19.
small-hosts.yaml has both, on 731 hosts, and its tenth has passed. Halcyon's real buffers also have six times the room of these.

Butterfly's own share is that a buffer fills to 90% as soon as the stores are busy, and that results then wait for half a minute. We did not try to mend either.

## Cost

All these plays shared one cluster, and took 890 core-hours. The two at 12 GB/s took about 670 of them, of which starting the hosts took over a quarter. The running total is 1,879 of 3,000.
About 65 went on hosts that were already destroyed, which still count while the two dark hours hold the cluster. Play those in a cluster of their own.
