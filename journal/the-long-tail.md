# The long tail of live frames (bug 6900)

**Problem.** On real hosts that were half idle, live frames took [24 s at p99](twelve-gigabytes-again.md), where the aim is 3.

**Decision.** A store whose network has room asks for more of its site's window. In twelve simulated plays, the p99 during a catch-up fell from 16.8 s to 8.2 s as a mean. That still misses the aim, and real hosts have not tried it.

## What the traces showed

The simulation does show the tail, if the detector runs for 40 s after the cut. We logged every order. Most of the worst frames had been skipped, and then waited at one store, with the rank Late, behind all newer frames.
Neither the buffer nor a keeper moves such a copy while the link is full. So far our guess had been right.

But the store that we then followed was not full. For 13 s it took about 120 MB/s, on a machine that could move 270 to 330, and live frames queued there for up to 8 s.
It had all the credit that it asked for. Its bound on its wants, `appetite`, was about 135 MB, and three copies from busy buffers used that up, since each wanted its whole 50 MB for over a second.

The bound was 0.9 s of the intake, and 0.3 s of what the network has to spare. If copies last 1.2 s, the intake then settles at that spare rate. And a store measures that by its workers' reads, which show one connection's speed at most.
We infer that the real hosts did the same. Their records do not have a store's wants.

## The rule

A slow source may want 1.8 s of its rate. So the bound now has a further 1.5 s of the intake, or of the spare rate if that is less. A store that has nothing to spare, or takes nothing, is bounded as before.

The stories are `TestSweepPoint` with `story=testbed,streams=12,buffers=6,stores=8,buffer=15,outage=53,after=40,noise=0.15,bufferlink=2.7,nearby=120e6`, with the settings below put in front. The seeds count from 1. **No play refused a frame.**

| Story | p99 in the catch-up, before | After | Peak fill, % before | After |
|---|---|---|---|---|
| B: `machine=3.6,slowstores=1,slowto=0.3` | 13.0 | 8.3 | 79 | 68 |
| H: `bufferlink=2,machine=4.2` | 12.2, 19.0, 26.8, 23.0 | 7.8, 5.6, 17.7, 9.1 | 86, 72, 67, 71 | 96, 94, 67, 75 |
| M: `buffers=12,stores=6,machine=3.3,noise=0.3,bufferlink=3.5` | 6.0, 14.3, 16.2 | 6.7, 7.3, 3.2 | 92, 92, 83 | 99, 80, 85 |
| L: M with `standby=1` | 23.4, 14.1, 12.1 | 6.5, 5.7, 5.5 | 113, 103, 113 | 113, 103, 105 |
| L with `short=0.7` | 21.8 | 14.7 | 113 | 109 |

The mean peak fill is 90% before and 91% after, though H may have lost some room. A standby's guests count in its fill, and not against its own streams. The link's use and the debt at the end are about the same.
Only the last row, and H's last two seeds, were first played after the rule was chosen.

[Tripling the spare part](twelve-gigabytes.md#what-was-mended) once filled a buffer in `TestLargeOutputsCostNoFrameOnMachinesWithLittleToSpare`. It reaches 46% without this rule, and 44% with it.
`TestSlowSourcesLeaveAStoreWithRoomItsLateCopies` failed without the rule.

## What lost

[The patch](the-long-tail.patch) applies to c857a431. It has the logs, and each lettered trial under its letter in `ZX`. The rule is `m`. B's seed 2 had 5.2 s before.

| Trial | p99 in the catch-up | Outcome |
|---|---|---|
| `b`: a skipped frame keeps the rank Live | B 23.3, 4.8; H 16.5 | No gain |
| `a`: keepers move an overtaken recent fetch though the link is full, and it keeps its rank | B 21.2, 11.3 | Worse |
| 1.8 s of the spare rate, whatever the intake | B 4.8, 5.2; H 28.2; L 8.1, 9.0, 7.1 | About as good, but an idle and slow machine would want six times as much |
| 0.9 s of it | L 8.4 and 6.9, with seeds 1 and 3 | The same, with three times |
| `g`: the rule for frames alone, and not for backfill | H 7.4 | The same, with a special case |

## What is left

- A store that really is full still keeps its late copies until new frames leave it time. A keeper that then moves one may ask for it as backfill.
- The bound also has 0.3 s of the disks' rate, which slow sources can use up in the same way. The stories' disks were too quick to show that, and we did not change it.
- **Standbys are used beside sound buffers.** In L they took 15 to 24% of the frames, and extra copies were two to three times those of M. By our reading, a buffer with no late frame counts as instant, so one late frame moves a stream. The standby's uplink is then scarce, which rules out parity.
- Slower stores refused nothing either, in one play each of L with the rule. The fullest buffer reached 119% with `machine=2.5`, 134% with `machine=2`, and 114% with `disk=3`. The p99 was 15 to 17 s, and the link's use 0.89, 0.70 and 0.79.

## Slow stores do without the rule (bug 7080)

With the rule, the simulation's `a_full_store_holds_the_window.json` gave a result 2 s too late. Its stores move about 750 kB/s. The frame's only copy took 24 s to reach a neighbour as an extra copy. We played further seeds of that schedule:

| Rule | Seeds | With a late result |
|---|---|---|
| For every store | 19 | 3 |
| Only for a store that is not `Busy` | 15 | 1 |
| Only for frames, and not for backfill | 15 | 2 |
| None | 19 | 0 |
| **Only for a store that takes over 8 MiB/s**, which here is none, after 03760f45 had changed the timings | 7 | 1 |

The latest result came after about 42 s in the mean with the rule, and 37 s without. That suggests a cost, and does not prove one. A late result remains possible without the rule, which is [bug 3061](bugs/bug-3061-late-results-on-slow-machines.md).
The line at 8 MiB/s only lies between the stores that seemed to lose and those that gained. We did not measure whether quick and full stores lose too, or play the tail's stories again with it.
