# Parity in place of the extra copy

**Problem.** While the other site is dark, a site writes every frame twice, and moves it four times over its stores' networks. It must buy that much for an outage that is rare.
A model had shown that parity over whole frames, made by the buffer, needs disks of 1.3 times the data rate in place of 2.05. Striping every frame, and parity made by a store, had both lost there.

**Decision.** Both designs stay, because each wins somewhere. By default a site makes copies, and turns to parity only while its stores cannot keep up. [The manual](../docs/parity.md) has the design.

## The comparison

Each row is three seeds of the simulation: 12 uneven streams of 50 MB frames, 10 stores a site, buffers of 30 s, and 120 dark seconds, in which the play ends. Of 1,680 frames, about 1,550 can have a result by then.
A play is `go test ./lab/sim -v -run SweepPoint -point story=dark,disk=1.5,stores=10,skew=0.5,buffer=30,outage=120,after=0,hold=copy`. These were played before trials 6 and 7.

| What is short | `hold` | Refused | Fullest buffer | Results | Worst transit | Ranges on the stores |
|---|---|---|---|---|---|---|
| Disks of 1.5 | copy | **28 to 52** | 100% | 1,158 to 1,185 | 37 to 38 s | 1,885 to 1,966 |
| | auto | 0 | 63 to 68% | 1,537 to 1,551 | 8.5 to 10 s | 1,534 to 1,556 |
| Networks of 2.75 | copy | **134 to 167** | 100% | 1,078 to 1,097 | 43 to 45 s | 1,793 to 1,839 |
| | auto | 0 | 61 to 65% | 1,522 to 1,538 | 7.6 to 8.4 s | 1,520 to 1,529 |
| A link of 1.1, and disks of 2.5 | copy, or auto | 0 | 39 to 40% | 1,543 to 1,552 | 5.1 to 5.4 s | 2,436 to 2,445 |
| | parity | 0 | **81 to 86%** | 1,429 to 1,458 | 13 to 16 s | 1,325 to 1,338 |

In the last row the link cannot carry 1.2, so a longer outage would have refused frames. That is why parity is not always on.
One parity was 0.19 to 0.20 of its frames, and two were 0.43. Two more plays of the last build refused nothing. With a store at a quarter of its speed, and disks of 1.7, the worst transit was 35 s.
With 24 streams on 24 stores, disks of 1.5, buffers of 90 s and 200 dark seconds, parity's share was 0.16, and a third of the frames got copies. Going by those two plays' groups, a rebuild reads 6.6 and 9.2 times what was lost.
We had feared for the catalog's ranges, since parity moves a stream at every frame. But busy stores scatter copies just as much.

Next, a store was destroyed after 60 dark seconds, with reads that take the disks' time. The figure is how long it was until all frames and outputs could again lose any one store.

| Disks; networks | Copy | One parity | Two parities |
|---|---|---|---|
| 6; 8, one seed | 34 s | 41 s | 18 s |
| 4; 5, three seeds | **over 62 s**, when the play ended | **over 62 s** | 24 to 35 s |

So on a busy site either design stays exposed for long, because repair yields to live frames. Ranking rebuilds with the prompt pass did not end that within the play, and was not kept.

| Cost | Measured by | |
|---|---|---|
| Encoding eight frames of 50 MB from memory | `BenchmarkEncode` | 0.16 CPU s a GB, beside reading them again |
| A keeper, after two dark hours of 240 streams | `BenchmarkTwoDarkHours`, once, on busy cores | 213 MB; 0.14 cores; **11 s more at its start**; 0.3 s under its lock when a store comes or goes |

A keeper knows each grouped frame by name, so that does not scale to 10,000 frames a second. Groups would then have to name ranges.

## Choices

- **A row is all of a group's frames on one store, end to end.** With one frame a row, the parity is as long as the largest frame, and a hot stream makes that several times the mean.
- **A parity is an ordinary copy that lists its own frames.** No ledger or record is needed to rebuild, and disks, scrubbing and deletion are as they were.
- **Keepers judge each group exactly.** A set of "covered" frames for each store would have been smaller, but cannot say which groups a lost frame has exposed.
- **A lost parity is not made again.** Its frames get extra copies. That writes about as much as the copy design does when it loses a store's extra copies, and needs no second encoder.
- **One store is left out of each group,** so that a rebuilt frame has somewhere to go that leaves the group safe.

## Trials

The drill has 24 uneven streams of 1 MB, 10 stores a site, buffers of 15 s, disks capped at 1.5 times the data rate, and 90 dark seconds. Each row adds to those above, and is one play on eight cores of a busy machine.

| | Change | The same in the simulation: parity's share | Refused of 3,600 in the drill |
|---|---|---|---|
| 1 | Every waiting frame joins the group, after 4 s | 0.29 | 17 |
| 2 | After 6 s, or a third of the buffer | 0.25 | |
| 3 | The rows are cut to the length that gives the smallest share, and new frames go to the shortest rows | 0.19 | 3 |
| 4 | After 5 s, to stay clear of the alarm for unsafe frames | | |
| 5 | A parity has the top rank, and a full, idle buffer does not wait for more frames | | 0, but frames waited 9 s for room |
| 6 | Frames that wait for a parity do not count as a lead over the other site | | 3; played again, 9 |
| 7 | A slow store may not decline a parity, or a frame that is to make a row | | **0 in each of two plays.** No frame waited 2 s for room |

**Trial 3 seemed useless.** In `TestParitiesAreASmallShareOfTheirFrames`, where no store is ever busy, it gave 0.18 to 0.22 where trial 2 gave 0.19 to 0.21. Only uneven stores show its gain.

**Trial 6 was for a state that fed itself.** After the return, pins and waiting frames were over half of a buffer, so the other site was skipped, and the frames went on waiting for parities. Live p99 fell from 56 s to 18.

**Trial 7 was found by counting the stores' writes.** We had guessed at the ledger's backups. In truth the stores declined over half of all orders as too slow. That heaped frames on few rows,
and up to a sixth of all bytes got extra copies after all. The simulation had not shown it. Two further plays, side by side, refused hundreds of frames while the machine's own disk stalled, and say nothing.
The last row's plays therefore had their filesystem in memory.

## How it was tested

`TestParity` harms the stores of a site that is alone, and `TestParityBesideAnySchedule` adds parity to the other tests' schedules. The checkers read each parity's header from the disk, and judge releases, `held`, losses and drops by what could truly be rebuilt.
316 different seeds were played, on several builds, and in them over 700 frames that had no copy left were rebuilt.
One failed, seed 1027 of `TestParity`, and that was the simulation's fault. It had flipped a bit in the dead twin of an output's record, and took the live one for corrupt. It now flips both.
`TestLargeFramesAreRebuiltFromTheirParity` does it on real processes, with frames of 50 MB. It has not run on many machines.

## A second reading

Someone who wrote none of it read each path for a frame that is `held` and would not survive one machine. The faults were shown in the packages' own tests, and not on real processes.

| Bug | Fault | Mend |
|---|---|---|
| 1630 | A group was assessed anew only when a store's holdings changed. After an eviction, a keeper could go on trying to rebuild. A draining store could keep the parity of destroyed frames for ever | A run's record and a loss record count as changes too |
| 1631 | A group that lost one of two parities survived only one store from then on. `held` stayed true, since it promises no more | Its frames get copies, on a store outside the group if there is one. On each other's stores they would not survive two |
| 1632 | A purge removes all of a run's parities, but spares the frames that its deletion did not name. Those had one copy until repair noticed | They get copies during the grace, and no store takes a parity of a deleted run |
| 1633 | Eviction could take frames that were needed to rebuild another of their group, such as one beyond the run's end | Such a stream counts as in use. Like any other, it still goes if the stores are nearly full. Only the policy has a test |

`TestAParityThatOutlastsAnEvictionRebuildsNothing` had failed since its site had no archive in the cluster file, and so counted as having given it up. Telling the keeper of the eviction in the usual way then showed bug 1630.

These held, by reading:

- **A drain.** A frame leaves a draining store only once both sites have it, and a parity counts in the bytes that keep a store from being drained.
- **A buffer's restart, and a standby.** The frame joins a second group. It is safe if either is, and each parity is dropped by itself.
- **Two runs** never share a group.
- **A corrupt frame or parity** leaves the inventory, and is then a lost one. Until it is found, one store's loss costs that group frames. That is so for a copy too, but a group has up to nine times the bytes that could have rotted.
- **Two contents under one name.** Keepers know members only by name, but the audit puts both contents on both stores within seconds.
