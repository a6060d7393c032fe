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

**Wrong guesses.** We first blamed the window, which stood at 2.5 s of the link. It does cost live frames a tenth of their rate, as the last row shows, but it was not the failure. The second row assumed that few fetches are overtaken on equal stores; half are.
Having a store answer whether it has begun would end the waste and not the churn, and was not built.

**Also seen.** While Corbel was dark, each buffer held 900 descriptors and used a tenth of a core to redial its 115 stores. An idle store or buffer of so large a cluster uses a twentieth of a core.
