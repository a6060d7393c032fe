# Twelve gigabytes a second, again

**Problem.** The [first play](twelve-gigabytes.md) at Halcyon's rate failed, and a [tenth of it](a-thousand-machines.md#a-tenth-of-12-gbs) has since passed. The testbed now gives at most 500 hosts, where small-hosts.yaml was laid out on 731. We had 466 core-hours, which is one play.

## The questions that only more machines can answer

1. Does a host with more cores move more through its tunnel? That decides between few large hosts and many small ones. Eighteen hosts answer it.
2. Does 12 GB/s pass?

## The hosts

Six hosts of each size were surveyed, with packets of 9,000 bytes. **More cores move little more.**

| Cores | MB/s out: worst, median, best | MB/s in |
|---|---|---|
| 3 | 135, 281, 329 | 156, 280, 330 |
| 4 | 169, 336, 428 | 285, 341, 429 |
| 6 | 279, 347, 482 | 316, 342, 479 |

| Layout | Why it was not played |
|---|---|
| true-rate-80, on 256 hosts | A buffer must send 300 MB/s, and a store at Corbel take 240. Half of these hosts could not |
| small-hosts, on 500 | Its 280 s need about 420 stores for their disks alone, at 24 GB a host. That leaves too few hosts for 240 buffers |
| true-rate-80's story on 240 buffers | It leaves 250 hosts for stores, with 165 MB/s each |

**Chosen:** [true-rate-120](../scenarios/testbed/true-rate-120.yaml). It has true-rate-80's load, faults, expectations and 15 s of room, on 120 buffers and 300 stores. It is easier on each buffer, which has two streams in place of three.
A fifteenth of it [passed](twelve-gigabytes-again/true-rate-8.txt) on 33 hosts at 19d8f758, but a buffer reached 94% on a host that was half idle. That led to [a mend](why-buffers-fill.md).

**Among 449 hosts each gave about half as much,** as had happened among 256. The median one sent 175 MB/s and had a fifth of its time stolen, and the worst sent 31.
`prepare` refused the hosts for 12 GB/s, since the slowest buffer's could send only 0.91 of its load. We played all the same, with the best 120 of 138 hosts listed by hand, because plain TCP did fill Corbel's cap: 18.7 GB/s of 18.

## The plays

Each column is one play of fcaa75c8, on the same hosts. For the second, the survey gave the 81 best to the buffers. Ridgeway's link had no cap and no delay, and one frame in 256 was read back.
The sag reached the three zones one after another, over 7 s. The cut began 8 to 10 s late in both, and lasted 23 s and 19 s where 18 were planned.

| | [12 GB/s](twelve-gigabytes-again/true-rate-120.txt), 431 hosts | [8.1 GB/s](twelve-gigabytes-again/true-rate-81.txt), 392 hosts | Aim |
|---|---|---|---|
| Verdict | **failed** | passed | |
| Frames refused or timed out | **127** of the 26,160 on record | 0 of 19,440 | none |
| Results | 28,659, of 28,800 frames | 19,440 | all |
| Live transit: p50; p99 while catching up | not judged | 3.2 s; **27 s** | p99 of 3 s |
| Worst own wait | not judged | **40 s** | 10 s |
| Catch-up, over what the link allows | not judged | **2.1** | 1.2 |
| Corbel's intake from 90 to 120 s, over its cap | 0.92 | 1.0 | 0.95 |

**We destroyed part of the first play's record.** The command that began the second play cleared each host's records once that play had ended there. On the 46 hosts with no part in it, that was at once, and before we had fetched them.
Eleven were buffers', so the judge cannot give a verdict, and the report's sums for Ridgeway lack 35 stores. The count of results is Corbel's observer's. It shows that at most 141 frames were lost in all. Fetch first, and start the next play afterwards.

### Why 12 GB/s failed

**Four of the 109 buffers on record had all the refusals,** and one had 105. [Their records](twelve-gigabytes-again/the-four-buffers.txt) show spells of up to a minute in which the hypervisor took over half of the host's time.
The worst lost 68% over the whole run, and sent 59 MB/s where its streams make 100. The two with 15 and 6 refusals sent 38 to 95 MB/s in the half minute around theirs, and over 230 when their processors came back.
No order of sending can save all the frames of such a buffer. Only another buffer can, and true-rate-80's detector uses no standby.

**The survey did not foretell it.** Three of the four had sent over 250 MB/s in it, five minutes earlier. Stolen time comes and goes, so spare hosts are a weak defence.
The next play should have `standby: true`, as small-hosts has and as a real readout would. Its detector must then not share a host with its buffer, or it starves with it.

### Where the time went

The figures for 12 GB/s are of the hosts on record.

| | 12 GB/s | 8.1 GB/s |
|---|---|---|
| Until both sites had every byte | 174 s | 161 s |
| The limit: when a full link would have repaid the cut, or the last frame closed | about 135 s | about 121 s |
| Buffers were empty: half, nine tenths, the last | 132, 139, 153 s | 126, 130, 140 s |
| Ridgeway's stores had their last byte | 145, 151, 162 s | 122, 134, 161 s |
| Corbel's stores had theirs | 149, 165, 174 s | 136, 141, 146 s |
| A frame's transit; its added wait: median and p99 | not judged | 3.2 and 24 s; 3.1 and 21 s |
| The median buffer's host: in programs, in the kernel, stolen, idle | 9, 23, 11, 54% | 9, 24, 11, 53% |
| The same, of Ridgeway's stores | 11, 37, 14, 36% | 9, 31, 11, 45% |
| The same, of Corbel's | 10, 32, 15, 41% | 8, 25, 11, 54% |
| The busiest keeper | 1.0 cores, 357 MB | 0.8 cores, 287 MB |

The limit for 12 GB/s counts 23 dark seconds of 12.6 GB/s, repaid at the 6 GB/s that the cap leaves, from 88 s on. The hosts' shares are over the whole time, and not only up to nine tenths. They waited 1% for their disks.

**Why the last were last.** In both plays 99% of the bytes had arrived twenty seconds before the last one. The rest were at a few starved hosts: at 12 GB/s a buffer's that was still emptying, and stores' whose disks lagged by up to 20 s.
The median host was idle for two fifths of the time, so what is left is to move work off a starved host sooner. The live p99 of 24 s was the same on 33 quiet hosts, so that one is Butterfly's own, and [is not traced](why-buffers-fill.md).

**The verdict** named slow buffers and stores, but Corbel's link in only one step of the second play, though it was full for over a minute. So the mend of bug 6483 is not enough among hundreds of unequal hosts.

## Cost

The survey of sizes took 2 core-hours, the rehearsal 9, and the two plays 444. The running total is 989 of 3,000.
