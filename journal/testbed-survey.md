# Surveying the hosts before a play

**Problem.** A play at full size costs about 600 core-hours, and the two that failed did not say why. Their records showed hosts that were 90% busy, but not whether the time was stolen, which buffer filled, or when a cut had reached a host.
Roles went to hosts in the order of a list, though some hosts are half as fast as others.

| Question | Options | Chosen |
|---|---|---|
| How to measure a host's network | All send to all: a slow host drags every figure down. A ring: every host sends and receives at once, which understates a buffer, since that only sends | Pairs, in three rounds with other partners, and one direction at a time. A host's best figure counts |
| Who gets the fast hosts | An optimal matching | The groups that need the most cores, and then the most bytes, choose first. Zones are fixed when hosts are started, so there is little left to optimise |
| When to refuse | A margin of 1.5 or 2 | Only below 1, and the margins are printed. Butterfly is meant to work on hosts with little to spare |
| When a host saw a cut | The nodes' own logs, which notice only after 4 s | Datagrams to a host of each other location, five a second |

A sag is not seen in that way, so the judge takes its times from the timetable. [The later plays](a-thousand-machines.md) also have the product's own verdict for each ten seconds.

## The first plays

**The question,** which one machine cannot answer: do the rules for slow machines carry 0.9 GB/s over real packets, on hosts as they come and with three of them slowed? At 8af883bb both plays of true-rate-6 failed, with 25 frames refused in one and a catch-up of 225 s in the other.
It takes 32 hosts of 90 cores in all. The survey only measures them, and gives no roles, so that the plays can be compared with the earlier ones.

Each column is one play, on the same hosts, with packets of 9,000 bytes. The build is af2277d7. The three slow hosts are a buffer's, capped at 1.3 times its streams' rate, and a store's at each site, capped at 25 MB/s.

| | [As they came](true-rate-6/as-they-came.txt) | [Three slow](true-rate-6/three-slow.txt) | [The same, 8af883bb](true-rate-6/three-slow-8af883bb.txt) | Aim |
|---|---|---|---|---|
| Verdict | passed | **failed** | **failed** | |
| Frames refused; lost, of 2,160 | 0; 0 | **29; 28** | 10; 6 | none |
| Live transit, p50; p99 | 4.4 s; **24 s** | 5.2 s; **83 s** | 5.2 s; 86 s | p99 of 15 s |
| Catch-up, where the link allows 30 s | **76 s** | **97 s** | not done after 247 s | 51 s |
| Worst own wait | 36 s | 52 s | 69 s | 10 s |
| A buffer's peak memory | 1.4 GB | 1.6 GB | | |

**The slow stores no longer hold the catch-up, and the capped buffer refused nothing.** At 8af883bb the capped buffer was the first to refuse. All the frames that buffers counted as turned away came while an uncapped one was over its capacity.
**That one's host ran out of processor.** Of its three cores, the kernel had 1.7, programs 0.7 and the hypervisor 0.4, and it then sent only 140 to 175 MB/s, where its streams make 150. It had been close to that in the play that passed.
More frames were refused than at 8af883bb. One play each cannot tell whether that is chance.

### Where the time went

This is the play that passed. It is 7.5% of the full size, so the table for 12 GB/s is still owed.

| | |
|---|---|
| Until both sites had every byte | 149 s. The limit is about 121 s: the last frame closes at 120 s, and the link could have repaid the cut by 103 s |
| Buffers were empty: half, nine tenths, the last | 125, 126, 126 s |
| Ridgeway's stores had their last byte | 134, 138, 142 s |
| Corbel's stores had theirs | 138, 149, 149 s |
| A frame's transit; its added wait: median and p99 | 4.4 and 24 s; 5.7 and 27 s |
| A buffer's host, over those 149 s | 19% in programs, 38% in the kernel, 10% stolen, 1% waiting for its disk and 37% idle. While frames came, the busiest was 82 to 97% busy |
| A store's host | 12% in programs, 35% in the kernel, 5% stolen, 2% waiting for its disk and 46% idle |
| Why the last were last | No one store: all of Corbel's finished within 15 s of each other. The debt was large because the buffers could not send it while frames came |

**What stands in the way is the processor at the buffers' hosts.** The survey found them able to send 190 to 330 MB/s when they do nothing else, since a tunnel carries every packet. They also make the frames, and twice their rate is 300 MB/s.
So they sent about 1.4 copies of each frame, stood at 100% full for a minute, and the link was half empty from 30 to 50 s, with a debt waiting.
The next steps are a cheaper byte at the buffer, and finding why the second site did not fetch more from the first while its link had room. Neither was tried.

**Cost:** 28 core-hours, for the survey and three plays. [The later plays](a-thousand-machines.md#cost) keep the running total.
