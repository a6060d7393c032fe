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

| | [With](twelve-gigabytes-a-third-time/with-standbys.txt) | [Without](twelve-gigabytes-a-third-time/without-standbys.txt) |
|---|---|---|
| Live transit at p99; while catching up | 14.9 s; 17.2 s | 7.6 s; 11.2 s |
| Catch-up, where the link allows 29.8 s | 51.2 s | 43.0 s |
| Own wait at p99; worst | 9.7 s; 16.6 s | 7.8 s; 20.2 s |
| The fullest buffer | 80% | 77% |
| Ridgeway's intake in the cut, for 800 MB/s of frames | 970 MB/s | 870 MB/s |

**Chosen:** no standbys, as in true-rate-80. A detector that shares a starved host cannot reach one any better than its buffer can reach a store.
These were also the first plays on real hosts of [the mend of the long tail](the-long-tail.md). The last rehearsal of this size, with two streams to a buffer, had a p99 of 24 s.
