# A thousand machines

**Problem.** The brief asks for 1,000 machines, and no version had run on more than 260. A play costs about 400 core-hours, mostly in starting the hosts, so it has to work the first time.

## The questions that only more machines can answer

1. Do 1,000 real nodes found a cluster and pass at all, and do the 720 of small-hosts.yaml? Their processes need more memory and cores than one machine had free, so they are played many to a host, on 15 hosts.
2. Does small-hosts-tenth pass over real packets, on hosts of two cores?
3. Does true-rate-6 pass with its three slow hosts, once a byte is cheaper?
4. Do the 1,000 nodes pass with a machine each?

## Many to a host

The first rehearsal put the 1,000 nodes on 15 hosts of 114 cores, at c302a3ed. It [failed](a-thousand-machines/rehearsal.txt), for 22 core-hours. No frame was refused or lost, but after the cut the debt grew for as long as frames came.
**Corbel's link had carried 26 GB, of which 19 were stored.**

### Bug 6481: equal stores passed for slow ones

The simulation broke the same promise with 24 stores, but took five minutes for one play. So the cause was sought on 43 hosts, with counters that were not kept: 115 stores a site, a cut of 40 s, and 65 s of frames after it. Each row is one play.

| A fetch that has been overtaken | Fetches moved | Finished though called off | Stored at Corbel after 105 s |
|---|---|---|---|
| Moves, and its machines are avoided, as [first built](slow-stores.md) | 86,000 | 858 MB | 4.16 GB |
| The same, only while half of all fetches are overtaken | 43,000 | 555 MB | 4.60 GB |
| Its machines are avoided, but it moves only once half of the stores are idle | 6 | 380 MB | 4.35 GB |
| Is left alone | 0 | 254 MB | 4.74 GB |
| Is left alone, and the window is never stretched | 0 | 114 MB | 4.89 GB |

The rule took the link's order for a yardstick, which it is with five stores and large frames. With a hundred and small frames, each store goes at its own pace, and half are always behind the median.
A store finishes a fetch that it has begun, even if its keeper has called it off, so the moved ones crossed twice. Merely avoiding a store did harm too: the buffer's copy and the keeper's fetch of one frame then go to different stores, which cannot merge them.

**Chosen:** nothing moves and nobody is avoided until half of the targets, or half of the sources, have no fetch left. Until then the link has work enough, so a move gains nothing. That is the fourth row while the debt is large, and the first near its end.
`TestBackfillOnEqualStoresThatRunAheadInTurnsMovesLittle` called off 2,037 fetches of 600 frames without it.

**That choice has a price,** which a tester found: [bugs 6580 and 6582](bugs/bug-6580-backfill-stays.md). With few stores, the first row was the better rule.

**Wrong guesses.** We first blamed the window, which stood at 2.5 s of the link. It does cost live frames a tenth of their rate, as the last row shows, but it was not the failure. The second row assumed that few fetches are overtaken on equal stores; half are.
Having a store answer whether it has begun would end the waste and not the churn, and was not built.

**Also seen.** While Corbel was dark, each buffer held 900 descriptors and used a tenth of a core to redial its 115 stores. An idle store or buffer of so large a cluster uses a twentieth of a core.

## true-rate-6, with cheaper bytes

Each column is one play, with packets of 9,000 bytes, on the same 32 hosts. The slow hosts are [those of before](testbed-survey.md#the-first-plays). The first two columns are 6fe16f9a, and the third has the mend below.

| | [As they came](a-thousand-machines/true-rate-6.txt) | [Three slow](a-thousand-machines/true-rate-6-three-slow-first.txt) | [Three slow, mended](a-thousand-machines/true-rate-6-three-slow.txt) | Aim |
|---|---|---|---|---|
| Frames refused | 0 | 0 | 0 | none |
| Live transit, p50; p99 | 1.5 s; **25 s** | 2.0 s; **25 s** | 1.8 s; 11 s | p99 of 15 s |
| Catch-up, over what the link allows | **1.71** | **3.5** | **2.3** | 1.7 |
| Link use | 0.93 | 0.93 | 0.92 | 0.95 |
| Worst own wait | **25 s** | **26 s** | **32 s** | 10 s |

As they came, the buffers used 255 CPU seconds where they had used 467, and the stores 641 for 1,087. Those were other hosts, so the figures are rough. A buffer's peak memory fell from 1.4 GB to 780 MB.
We do not credit the third column's better p99 to the mend, which acts only at the end of a debt. One play of each cannot tell it from chance.

**Bug 6482.** In the second play Corbel's slow store fetched alone for the last 45 s. A fetch gets twice a usual store's time before it moves, and that time was worked out from the site's rate. With nothing left but a few outputs, the rate was tiny, and so the patience was minutes.
The quickest of the latest fetches now bounds it too. In the third play the tail was 15 s.

## A tenth of 12 GB/s

[small-hosts-tenth passed](a-thousand-machines/small-hosts-tenth.txt) in its one play, on 83 hosts that a survey chose from 89. The build was that of the third column above. Up to 42% of a buffer's processor was stolen.
No frame was refused. The catch-up took 1.28 times what the link allows. The live p99 was **33 s**, and **64 s** while catching up.

### Where the time went

| | |
|---|---|
| Until both sites had every byte | 328 s. The limit is about 298 s, when a full link would have repaid the cut |
| Buffers were empty: half, nine tenths, the last | 286, 291, 293 s |
| Ridgeway's stores had their last byte | 291, 299, 300 s |
| Corbel's stores had theirs | 306, 327, 328 s |
| A frame's transit; its added wait: median and p99 | 2.2 and 33 s; 3.2 and 16 s |
| A buffer's host, over those 328 s | 12% in programs, 32% in the kernel, 14% stolen, and 43% idle |
| A host of Ridgeway's stores; of Corbel's | 13%, 44%, 15% and 27%; 10%, 33%, 9% and 45%. Both waited 1% for their disks |
| Why the last were last | Corbel's link was full from 190 to 300 s, and 5% of its bytes crossed twice. For the last 25 s only a few stores had work left, and it moved slowly to the others |

**What stands in the way** is the kernel's time in the tunnels, at Ridgeway's stores above all: their busiest host was 90 to 97% busy from 40 s on. A play at the full size should give Ridgeway more stores, or hosts of three cores.
The long transits are second copies that were left to backfill, [as at the smaller size](a-short-uplink.md#what-is-left).

**The verdict did badly here.** It never named Corbel's link, which was full for half of the play, and it named up to nine of the 24 buffers at once. Some of those were short of processor, but a shifter would have looked in the wrong place. That was [bug 6483](what-limits-the-cluster.md#among-many-machines-bug-6483).
The rule lets any slow machine explain a site's waiting, since the link's measured capacity follows whatever arrives. With one slow buffer in five that is right. A mend must weigh how much of the debt the slow machines could have caused.

## Halcyon's counts on 500 machines

**The testbed refused more than 500 hosts,** so thousand-machines.yaml was played on that many, with several workers on a host. All hosts had one core, but for the six keepers' with four and the seven observers' with two.
Both sites were 50 ms from the buffers. Ridgeway's link had no cap, and one frame in 16 was read back. Each column is one play. The rehearsal was of 2b2ffacf, and the other two of c0b349af.

| | [The rehearsal again](a-thousand-machines/rehearsal-mended.txt) | [500 machines](a-thousand-machines/500-machines-115-stores.txt) | [500, with fewer stores](a-thousand-machines/500-machines.txt) |
|---|---|---|---|
| Hosts; stores a site; nodes | 51; 115; 993 | 500; 115; 993 | 500; 32; 827 |
| Verdict | passed | **failed** | passed |
| Frames refused; never at a site, of 72,000 | 0; 0 | **384; 371** | 0; 0 |
| Catch-up, over what the link allows | 1.25 | 1.42 | 1.11 |
| Live transit: p50; p99 while catching up | 0.5 s; 41 s | 0.5 s; 97 s | 0.5 s; 26 s |
| Worst own wait | 25 s | 123 s | 16 s |

**Why the first failed.** Some buffers' hosts had no processor left. The worst had 38 to 47% of its time stolen, and was fully busy from the first second until after the run, while its buffer had under a tenth of a core. It kept 14 acknowledged frames that no site had fetched when the play ended.
An idle host in the capped zone sent 13,000 packets a second, and used half of its core for that. We infer that those are the testbed's own, by which the hosts of a zone share its cap. They fell sixfold while the cut left the cap nothing to do, and they grow with the zone: 7,600 a second with 112 hosts, and 13,200 with 195.
Butterfly's own pings are among them, and we did not count those apart. So the second play had fewer stores, which made the zone smaller. **That is an easier play, and nothing in Butterfly was mended between the two.** A buffer that is starved so badly still loses frames, since the drill's detector shares its host and uses no standby.

### Where the time went

This is the play that passed.

| | |
|---|---|
| Until both sites had every byte | 337 s. The limit is about 327 s, when a full link would have repaid the cut |
| Buffers were empty: half, nine tenths, the last | 300, 306, 318 s |
| Ridgeway's stores had their last byte | 315, 319, 321 s |
| Corbel's stores had theirs | 326, 329, 337 s |
| A frame's transit; its added wait: median and p99 | 0.5 and 14 s; 0.8 and 9 s |
| A buffer's host, over those 337 s | 10% in programs, 24% in the kernel, 8% stolen, and 55% idle |
| A host of Ridgeway's stores; of Corbel's | 17%, 36%, 11% and 33%; 13%, 23%, 8% and 54% |
| A keeper | About one core, and at most 349 MB. A worker's host was 88% idle |
| Why the last were last | Corbel's link was full until the debt was paid |

The verdict again named buffers and stores in place of the link (bug 6483). It also called some of Corbel's stores slow while that site was dark.

## The 720 nodes of small-hosts.yaml

They were played once with frames of 250 kB, on the rehearsal's 51 hosts, at 2b2ffacf. **That play failed, and says little.** Twenty buffers shared three cores, and their hosts were 97% busy from the first second. A keeper reported 7,597 frames lost of 67,200.
We gave the hosts back before the audit had ended, so there is no verdict. The nodes did found their cluster, and both sites were up to date three minutes after the run. A keeper used 1.7 cores and up to 900 MB, which the layout allows for.

**For the play at 12 GB/s:** small-hosts.yaml needs 731 hosts, which is more than the testbed now gives. A capped zone of 128 hosts also costs each of them about a third of a core, by the figures above.

## Cost

These plays took 506 core-hours, of which the two on 500 machines took 176 and 142. The running total is 534 of 3,000.
