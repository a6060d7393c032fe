# The first version at scale

These are all the large runs of the first version, failed ones included. Its links worked differently. [docs/scale.md](../docs/scale.md) has the present version's.

## On one machine

The machine is a virtual one of 32 cores. Halcyon's drill shared it with other work; the rest had it to themselves, unless a load average is given. Data was in memory (tmpfs), so
fsync cost nothing. There are two kinds:

- A **drill** runs all the real processes over a WAN of 25 ms, and the [checkers](../docs/drills.md) judge it.
- A **benchmark** in [`lab/load`](../lab/load) runs real keepers and a real ledger of three members, on loopback with no delay. Buffers, stores and workers are stand-ins
  that speak the real protocol and have no bytes. It checks that each frame gets one result, but the drill's checkers do not judge it.

| Target | Shown by | Outcome |
|---|---|---|
| Halcyon's counts | drill | **Passed**, worst added wait 30 s, catching up in 1.28. **Failed** twice, on a busy machine |
| 2,400 frames a second on 60,000 slots | drill | As written, **passed only on separate machines**, in its one play there; worst added wait 27 s. On this one, two plays **could not be finished**. In an easier setting it passed five times here, and **failed** once |
| A whole run of 8.64 M frames | benchmark | **Finished**; a keeper level at 240 MiB, the ledger at 225 MB. A real store and buffer are level under 140 MiB |
| A year of runs, 900 readers | benchmark | p99 of 5 to 26 ms; 31 to **53** ms just after the keeper's restart |

### Halcyon
`butterfly-lab drill scenarios/halcyon.yaml`: 80 buffers, 240 streams, 32 stores, 6,000 slots and 900 readers for 15 minutes, with a sag, a dark site and preemption. Every frame and output is read back from both sites.

| Commit | Load | Verdict | Worst added wait | Catch-up, over what the link allows | Live transit meanwhile, p99 |
|---|---|---|---|---|---|
| `fea150c` | 41 to 204 | [passed](scale/halcyon-first.json) | 27 s | 1.29 | 268 s |
| `c37b2fd` | 190 to 370 | **failed**: it refused 85,100 frames, and [did not recover](jammed-link.md) | | | |
| `920c859`, one fix later | 130 | **stopped** after three minutes, with Ridgeway 9,000 frames behind | | | |
| `5ee88da`, two fixes later | 33 to 128 | [passed](scale/halcyon.json) | 34 s | **1.78** | **319 s** |
| `ef09bfe`, with data on the disk | | [**failed**](scale/halcyon-slow-puts.json): 23 frames whose PUTs took 7 s [read `lost` for a moment](catalog.md). None was refused or lost | 28 s | **1.88** | **384 s** |
| `80a7d0a`, on the disk, with the machine nearly to itself | | [passed](scale/halcyon-80a7d0a.json) | 28 s | **1.31** | 2.5 s |
| `5c1a92c`, on the disk, with the machine to itself | | [passed](scale/halcyon-5c1a92c.json) | 29 s | **1.29** | 2.3 s |
| `18001d2`, the same | | [passed](scale/halcyon-18001d2.json) | 30 s | **1.28** | 2.3 s |

![The report of the run at 5ee88da](scale/halcyon.png)

At `5ee88da` the cluster used 18 cores and the rig's packet mover 80% of one. A keeper used 0.7 of a core, a store 0.2, a ledger member 0.1 and a buffer 0.04. The worst waits follow the preemptions: work that is lost counts as waiting.

**On a busy machine its catch-up is poor: the debt hardly shrank until the detector stopped.** Beside live frames Corbel's link gave about 13 MB/s of its 18, and backfill alone got 15. All 240 frames close at one instant, and the first copies among them,
which wait for no gate, are seven times the link's queue; about a tenth of the buffers' packets were retransmissions. The gate's [trials](half-links.md) were mended since, and it did not help. A quieter machine did, and the same counts on 260 machines caught up in 1.14.

An earlier two-minute variant **failed** at a load of 230 to 790, with the drill's own process starved: one PUT met a closing connection, and the worst added wait was 94 s ([report](scale/halcyon-2min.json), [cause](handshake-storm.md)).

### Ten times the frames
[tenfold.yaml](scale/tenfold.yaml) has 2,400 streams of 1 kB and 10 s of work a frame, for 130 s, on 12 buffers, 8 stores and 120 workers of 500 slots, each with one
[shared program](../docs/resident-programs.md). Ridgeway loses a ledger member at 35 s and a keeper at 38 s, for 20 s each. At 65 s half of all workers go for good, which leaves the rest 80% busy.
There are 90 s to settle. One frame in 20 is read back.

**On separate machines it [passed](scale/tenfold-28-machines.json)**, in one play at `ef09bfe` on [the testbed](#on-the-testbed): 28 machines of 130 cores in all, with real disks, 25 ms between locations and no loss.
Each buffer had its own detector beside it. The processes that the seed draws were killed at the file's times; the ledger's leader was not among them.

| Frames saved, each with one result | Added wait: p50, p99, worst | Attempts a frame | CPU a frame | Busiest machine: mean, worst 5 s | Peak memory: buffer, store, keeper, ledger member |
|---|---|---|---|---|---|
| 312,000 of 312,000 | 0.8, 12, 27 s | 1.04 | 6.6 ms, or 16 cores | 33%, 62%; both were workers' | 135, 199, 298, 171 MiB |

![Ten times the frames on 28 machines](scale/tenfold-28-machines.svg)

The lag did not grow. The worst waits are work lost at 65 s, and no frame that closed after 90 s waited 2 s.

**On one machine it could not be played**, in two tries at `ef09bfe`, with 10% of the machine's time taken by its host. In the first, PUTs took 4 s from the first burst and later 30 s, and at 45 s the drill's own detector
ran out of its 20,000 file descriptors: exit code 2, and no verdict. The second, for a profile, began the same way and was stopped at 25 s. The detector's one process made under 1,000 new connections a second,
and the cluster used 22 cores for about 1,500 frames a second. That is 15 ms a frame, where the runs below took 9. How much of that is the machine, the setting or the code since then is not shown.

**An easier setting passed on one machine**: 600 s to settle and 60 workers of 1,000 slots, chosen after plays had failed, and since taken back. These runs were
`GOMAXPROCS=4 butterfly drill docs/scale/tenfold.yaml --audit-one-in 20 --out DIR` at `21bc010`. In each, all 312,000 frames were saved and had one result.

| Verdict | Added wait: p50, p99, worst | Attempts a frame | CPU a frame | The machine's cores waited for their host's |
|---|---|---|---|---|
| [**failed**](scale/tenfold-starved.json) | 18, 47, 57 s | 1.09 | 11.3 ms | 149 s |
| [passed](scale/tenfold.json) | 2.1, 13, 31 s | 1.04 | 9.0 ms | 26 s |
| passed | 2.2, 14, 30 s | 1.04 | 9.2 ms | 7 s |
| three more at `d7f671f`, after the last changes to the gate: all passed | at worst 2.2, 14, 31 s | 1.04 | 9.4 ms | 2 to 4 s |

![The first three runs, by when frames closed; the work's own median is 9.6 s](scale/tenfold.svg)

The drill needs four fifths of the machine, and every stream closes its frame at the same instant. In the run that failed, frames read `saved` some 13 s late from the start, and five were listed as lost until their PUTs got through.
Of the 9 ms, keepers and stores take 2.9 each, buffers 1.5, workers 1.2 and the ledger 0.5. No one function stands out: a frame is nine requests.

| Earlier drills | Outcome |
|---|---|
| The same, but for the keeper's loss, at `8f2cbe2` | No violation in three runs; their figures were not kept |
| 40 s with no faults, 120 workers and a scrub every 6 s, at `8edf626` | One passed. One **failed** with one frame unfinished after only 25 s to settle. One **collapsed**, its cores having waited 349 s: 16% of PUTs failed as the detector ran out of file descriptors |
| Like that, at a load of 70 to 90; then at half the rate | Both **failed**; the first had [90,000 broken handshakes](ten-times.md) |
| Before shared programs, at loads of 120 to 600 | [800 a second](scale/800-a-second.json) passed. Of three at 2,400, [one **failed**](scale/tenfold-probe.json) and two were stopped |

**What keepers buy.** `go test ./lab/load -timeout 1h -bench Tenfold` at `4ebf510` has the same frames, and 2,000 workers of 30 slots, for 90 s. At 35 s a keeper is killed, if its site has another,
and at 50 s half the workers. All 216,000 frames got one result, from 1.05 attempts. Added waits are p50 / worst, by when the result was seen; each cell is the worse of two runs.

| Keepers a site | Steady | A keeper lost | 20 to 40 s after half the workers | A keeper's cores, from 35 to 50 s | Its peak memory |
|---|---|---|---|---|---|
| 1 | 0.3 / 0.6 s | | 0.4 / 31 s | 2.3 | 391 MiB |
| 3 | 0.3 / 0.5 s | 0.3 / 2.2 s | 0.3 / 28 s | 1.6, with two left | 303 MiB |
| 6 | 0.3 / 0.7 s | 0.3 / 1.2 s | 0.4 / 29 s | 1.1, with five left | 254 MiB |

One keeper is enough for the rate; more buy headroom and survival, not shorter waits. A keeper costs about 0.9 cores whatever their number, because each hears every store and every commit, and only the other 1.4 are shared out.
**The next limit** is that first part, much of which is under one lock. It follows the streams more than the frames: 12,000 frames a second in 240 streams are no trouble (below). We expect it at two or three times
2,400 streams, where keepers would have to divide the streams between them. That was not run.

### A whole run
`-bench WholeRun` at `d22c925`, with the period that it has had since `4ebf510`, takes 240 streams of 36,000 frames at 12,000 a second, with three keepers a site. Corbel's stores, keepers and ledger member are away for the shaded fifth.
It was run once, on 17 cores. All 8,640,000 frames had one result, from 8,641,164 attempts. The worst added wait was 5.1 s as Corbel went, and otherwise 0.5 s.

![A whole run](scale/whole-run.svg)

| | Target | Measured |
|---|---|---|
| The ledger's database | under 1 GB, level | 225 MB from 408 s on. A member's memory levelled at 384 MiB |
| A keeper's memory | under 1 GiB, level | 219 to 238 MiB from 168 s on; peak 242 |
| Agreeing on 1.73 M frames owed, from starting Corbel's keepers | under 10 s | 0.3 s. They were repaid 72 s later |
| A keeper's restart | under 10 s | 0.2 s; 2.7 s with a year behind it (below) |

Four earlier runs at 9,600 a second, at loads of 45 to 175, fell behind and were **stopped**. [Each found something](ten-times.md), except the last.

**A real store and buffer.** `-bench Share` sends 1,080,000 frames of 100 bytes through one buffer to one store at each site: a store's share of a run's frames and outputs, and ten buffers' shares.
At `78eb1ba` that took 147 s. From a quarter of the way on, the store had 106 to 117 MiB and the buffer 123 to 135. Killed, **the store was serving a frame again 0.3 s later**, and the buffer was back in 0.1 s.

The first run had no useful bound on the buffer, and was **stopped** with the sites still behind and the buffer at 560 MiB. A buffer looks at every frame that it has at each step, and one of Halcyon's
holds 270. Hundreds of thousands, we take it, make it crawl.

### A year of runs
`-bench Year` gives one keeper 200 runs of 240 streams and 36,000 frames, raw and processed, on 16 stores a site, and a live run that gains 240 frames a second. All 900 readers ask that one keeper once a second,
each over its own TLS connection, for 15 s a row. Each cell is the median (and worst) of three alternating runs.

| p99, as the readers ask for | Before, at `cc837b8` | Now, at `d22c925` |
|---|---|---|
| any run's catalog (25 kB) | 16 (20) ms | 7 (9) ms |
| any frame: the redirect to a store that says it has it | 11 (11) ms | 7 (7) ms |
| the live run's catalog, with a sag's 36,000 gaps (27 kB, gzipped) | 20 (23) ms | 16 (19) ms |
| old catalogs and frames, as Corbel goes away | 13 (17) ms | 8 (9) ms |
| the same, as it returns | 20 (21) ms | 11 (11) ms |
| the same, as all 16 of Corbel's stores restart | **1.0 (1.2) s** | 22 (26) ms |
| the same, as all connect to a keeper that has just restarted | **69 (106) ms** | 47 (**53**) ms |
| *The keeper's peak memory* | **1,273 (1,293) MiB** | 647 (661) MiB |
| *Ready after a restart* | 3.4 (4.2) s | 2.4 (2.7) s |

No request failed, and every p50 was 2 ms or less. [The journal](keeper-at-scale.md) says what changed.

Halcyon's sag left 4,750 gaps in four minutes, so 36,000 is more than twenty would. The readers accept gzip and do not unpack it. The year has no losses, and no packs of results: [their lookup](one-result.md) was measured apart.
Its streams all lie at their homes, so the keeper can share what it hears of them; copies scattered by faults cost more memory.

## On the testbed

Separate virtual machines, deployed from a cluster file and [accepted as an installation is](../docs/drills.md#accepting-an-installation): the faults came from outside, and the drill's checkers judged the record.
The locations were 25 ms apart, with 0.1% loss each way and 9,000-byte packets. The testbed carries packets through tunnels that use the machines' own cores, and its processors differ by up to a factor of two.
Machines' loads below include the tunnels.

| Target | Outcome |
|---|---|
| About 30 machines | **Passed**; worst added wait 19 s |
| About 200 machines | **Passed** on 260, with Halcyon's 80 buffers, 240 streams and 6,000 slots; worst added wait 24 s |
| Ten times the frames | [**Passed**](#ten-times-the-frames) on 28, with no packet loss; worst added wait 27 s |
| 1,000 machines | **Not run.** The testbed could not supply them. Two requests for 1,000 were turned down, and then one for 450 |
| One buffer at 150 MB/s | **Passed** five times, and **failed** once, on a path with no room to spare |
| Four, at 90% of linear | **Passed** at 100%, also with one buffer's link too short for its load. That had **failed** at 77 and 85% before [a fix](true-rate.md#one-slow-buffer) |
| Sixteen | **Passed** three times at 100%, the latest after a slow start. Before [a fix to the gate](true-rate.md), four and sixteen **failed** at 53 to 55% |

### Faults under load
Each run lasted 260 s, with 10 s of work a frame and 30 s of buffer. Either site alone would be 80% busy.

| From | For | Fault |
|---|---|---|
| 15 s | 50 s | Corbel's link sags to 40% |
| 80 s | 20 s | Half of each site's worker machines lose power |
| 112 s | 8 s | A buffer, a Corbel store, and a Ridgeway keeper with its ledger member lose power |
| 140 s | 65 s | Corbel is dark |
| 175 s | 72 to 127 s | A Ridgeway store, and a Corbel keeper with its ledger member, are destroyed. Empty machines replace them |

A replacement's time cannot be planned, so it was decided beforehand to judge with `--faults` and the times in the testbed's own log. The scenarios linked here have those times.

| | [30 machines](scale/30-machines.yaml) ([report](scale/30-machines.json), [plot](scale/30-machines.svg)) | [260 machines](scale/260-machines.yaml) ([report](scale/260-machines.json)) |
|---|---|---|
| Commit | `5ee88da` | `499ee63`, before the gate's fix |
| Buffers, streams, rate, readers | 4, 12, 6 MB/s, 20 | 80, 240, 12 MB/s, 900 |
| At each site: stores, worker machines, slots | 3, 4, 150 | 16, 65 or 66, 3,000 |
| Frames saved; refused | 3,093 of 3,120; none | 62,370 of 62,400; none |
| Attempts a result | 1.025 | 1.026 |
| Added wait: p50, p99, worst | 0.8, 12, 19 s | 0.6, 11, 24 s |
| Catch-up, over what the link allows | 92 s, 1.13 | 96 s, 1.14 |
| Live transit meanwhile, p99 | 2.5 s | 1.6 s |
| Busiest store's machine: mean, worst 5 s | 50%, 98% of 1 core | 67%, 77% of 2 cores; the median was 16% |
| Busiest keeper's machine | 40%, 61% of 2 | 28%, 46% of 4 |
| Busiest buffer's machine | 19%, 31% of 1 | 33%, 49% of 1 |
| Busiest worker's machine | 15%, 20% of 1 | 9%, 15% of 1 |
| Peak memory: buffer, store, keeper, ledger member | 68, 148, 60, 86 MiB | 62, 179, 155, 112 MiB |

The other machines were six keepers, each beside a ledger member, the readout's three members, and the detectors and observers. Of the 260, the busiest store's machine was half busy before the first frame;
no store's process used over 0.24 of a core. The frames that were not saved were sent to the buffer that had no power, and have loss records. Every other frame and output was read back at both sites.

![The 260-machine run](scale/260-machines.svg)

The worst waits are work lost to the preemption and to the dark site. Ridgeway did most of the processing, so Corbel went dark with only about 300 leases in hand. After a keeper's loss the status counted its workers twice;
that has since been cut to a moment. **What 1,000 machines would add** is 740 more worker machines for the same slots, and so nearly seven times the workers' polls and connections. That is untested on separate machines.

| Other runs, with the same faults | Commit | Worst added wait | Verdict |
|---|---|---|---|
| 30 machines | `29beed3` | 18 s | [passed](scale/30-machines-29beed3.json) |
| 30 machines | `cc837b8` | 19 s | [passed](scale/30-machines-cc837b8.json) |
| 30 machines | `e69b7a0` | 17 s | [passed](scale/30-machines-e69b7a0.json) |
| [200 machines](scale/200-machines.yaml): 20 buffers, 152 worker machines, 1,500 slots | `29beed3` | 24 s | [**failed**](scale/200-machines-as-planned.json) by the planned times: a keeper's replacement came 82 s late. The same record [passed](scale/200-machines.json) by the real ones |

**The network was not quite Halcyon's.** The testbed caps pairs of groups of machines. So that live frames and backfill would share one cap into Corbel, the buffers and Ridgeway's stores were one group. That worked:
on 260 machines Corbel's stores received 6.0 MB/s of 7.2 in the sag, and 12.6 live and 4.1 of backfill, of 18, while catching up. But Ridgeway's link had no cap, its stores were 25 ms from each other, its keepers
had no delay to the buffers, and the ledger's traffic was outside the cap.

### Buffers at their true rate
Each buffer took three streams of 50 MB frames for [60 s](scale/16-buffers.yaml), and had to send 300 MB/s. Work took 1 s. Buffers had 8 cores and ran their own detector; stores had 4, and ran the workers too.
A site had one keeper. One frame in 4, 16 or 64 was read back. Send buffers were Linux's default, unless they were [the large ones](../deploy/sysctl). Rows with one letter had the same machines.

*Sent* is what reached both sites after the first ten seconds, over what was due; above 100%, an early backlog was being cleared. *Plain TCP* is BBR from all the buffers' machines to stores' at both sites at once, before the runs.

| Commit | Buffers, stores a site | Sent, MB/s | Plain TCP, MB/s | Sent twice | Transit p50 | Worst added wait | Busiest store's machine | Verdict |
|---|---|---|---|---|---|---|---|---|
| `34f7f12` a | 1, 2 | 300, 100% | 452 | 1.5% | 1.2 s | 3.1 s | 30% | [passed](scale/1-buffer-34f7f12.json) |
| `34f7f12` a | 4, 4; one capped | 1,246, 104% | 1,802 | 1.1% | 1.2 s | 5.0 s | 53% | [passed](scale/4-buffers-one-capped-34f7f12.json) |
| `34f7f12` | 16, 16 | 5,302, 110% | 6,856 | 1.1% | 1.3 s | **23 s** | 66% | [passed](scale/16-buffers-34f7f12.json) |
| `ea5f8c8` b | 1, 2 | 300, 100% | 438 | 0.2% | 1.2 s | 2.7 s | 30% | [passed](scale/1-buffer-ea5f8c8.json) |
| `ea5f8c8` b | 4, 4 | 1,231, 103% | 1,871 | 0.6% | 1.2 s | 4.5 s | 47% | [passed](scale/4-buffers-ea5f8c8.json) |
| `ea5f8c8` b | 4, 4; one capped | 1,207, 101% | 1,656 | 0.8% | 1.2 s | 8.8 s | 49% | [passed](scale/4-buffers-one-capped.json) |
| *Before the fix for one slow buffer* | | | | | | | | |
| `7315db8` b | 4, 4 | 1,236, 103% | 1,871 | 0.7% | 1.2 s | 4.0 s | 46% | [passed](scale/4-buffers-7315db8.json) |
| `7315db8` b | 4, 4; one capped | 1,022, 85% | 1,656 | 5% | 1.3 s | 13 s | 53% | [**failed**](scale/4-buffers-one-capped-before.json) |
| `5ee88da` | 4, 4; one made only 256 MB/s of plain TCP | 929, 77% | 1,310 | 7% | 2.0 s | 46 s | 63% | [**failed**](scale/4-buffers-slow-machines.json) |
| `eee0423` | 1, 2 | 296, 99% | 454 | 0.2% | 1.2 s | 2.7 s | 30% | [passed](scale/1-buffer.json) |
| `eee0423` | 1, 3; large | 302, 101% | 454 | 20% | 0.7 s | 2.6 s | 20% | [passed](scale/1-buffer-large.json) |
| `eee0423` c | 16 of 18, the faster; 16 | 4,806, 100% | 6,887 | 0.5% | 1.2 s | 5.3 s | 59% | [passed](scale/16-buffers.json) |
| `eee0423` c | 16, 24; large | 4,816, 100% | 6,887 | 16% | 0.8 s | 4.7 s | 50% | [passed](scale/16-buffers-large.json) |
| `ebb0777` d | 1, 2; large | 256, 85% | 222¹ | 16% | 3.2 s | 13 s | 40% | [**failed**](scale/1-buffer-2-stores-large.json) |
| `ebb0777` d | 4, 4 | 1,220, 102% | 1,126¹ | 0.6% | 1.3 s | 3.8 s | 56% | [passed](scale/4-buffers.json) |
| `ebb0777` d | 4, 4; large | 1,224, 102% | 1,126¹ | 13% | 0.9 s | 4.6 s | 51% | [passed](scale/4-buffers-large.json) |
| *Before the gate's fix, too* | | | | | | | | |
| `29beed3` | 1, 2 | 304 | 402 | | 1.2 s | 4.4 s | 56% | [passed](scale/1-buffer-29beed3.json) |
| `29beed3` | 4, 4 | 662, 54% | 1,204 | | 2.1 s | 50 s | 71% | [**failed**](scale/4-buffers-starved.json)² |
| `29beed3` | 4, the fastest; 8, workers apart | 1,219, 100% | 1,594 | | 1.2 s | 3.7 s | 54% | [passed](scale/4-buffers-8-stores.json) |
| `29beed3` | 16, 16 | 2,592, 53% | 5,317 | | 2.2 s | 54 s | 72% | [**failed**](scale/16-buffers-starved.json) ([plot](scale/16-buffers-starved.svg)) |
| `29beed3` | 16, 16; lighter weights in the gate | 2,696, 55% | 5,317 | | 2.5 s | 68 s | 72% | [**failed**](scale/16-buffers-lighter-weights.json) |

¹ To one store a site; elsewhere to two or three, as the frames go. ² Only its first violation is Butterfly's: the cluster was stopped by mistake during the audit.

No failed run refused or lost a frame. The single buffer's failure was most likely the testbed's path, which made 111 MB/s of plain TCP between two machines that had to carry 100. That was not proved.

**One slow buffer used to slow the others.** With one machine capped at 265 MB/s, the other three sent 272 to 282, and 22 frames read `saved` late. Since [the fix](true-rate.md#one-slow-buffer) they keep their 300,
and the sites pass on to each other what the slow one cannot send.

**The latest sixteen started slowly.** Second copies fell behind for 10 s at Ridgeway and 20 s at Corbel, with 14 GB at one site where `eee0423` had 3. All was level by 40 s. The likely cause is that
the gate's [trials](half-links.md) now take longer; that was not traced.

![Sixteen buffers at 34f7f12](scale/16-buffers.svg)

**Large send buffers have a price.** They took 0.4 s off a frame's transit, but TCP then sent 13 to 20% of the bytes twice, which a link of 1.5 times the data rate could ill afford. The testbed could not set the recommended
queue, `fq`, and its tunnels may drop bursts that a real network would carry. Measure this on the real link.

## What each role used
Butterfly's own processes on the testbed, with TLS, checksums and syncs, in the two runs of sixteen buffers at `eee0423` and the run on 260 machines.

| Role | Load | Cores | Peak memory |
|---|---|---|---|
| A buffer | 150 MB/s in, 300 out | 0.36; 0.48 at most | 376 MiB |
| All stores | 4.8 GB/s stored, and 2.4 read by workers | 11.4 | 82 MiB each; 179 with faults and small frames |
| All workers, without the program | 2.4 GB/s | 6.2 to 7.6 | 461 MiB for 8 slots; 892 in the runs that starved |
| A site's only keeper | 48 frames a second, 2.4 GB/s | 0.39 at most | 64 MiB |
| A keeper, of three a site | 240 small frames a second | 0.6 at most | 155 MiB; far more with [a year of runs](#a-year-of-runs) |
| A ledger member, of nine | the same | 0.15 at most | 112 MiB; more over [a whole run](#a-whole-run) |
