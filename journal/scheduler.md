# The scheduler of copies

**Problem.** At 3.6 GB/s the testbed stayed overloaded after its faults had ended. The simulation could not show that, because a store's machine had no limit and reads cost nothing.
It now has `MachineSpeed` and `PacedReads`. Both judges also check that extra copies stop after the last fault, and that the debt falls, since the worst stuck state refuses no frame at all.

**How we know.** `TestNoOverloadOutlastsItsCause` has four stories, each with 12 streams of 50 MB frames on four stores a site. Usual running needs machines of 1.63 times the data rate, and disks of 1.08, or 1.63 if reads count.
All four stuck under the old scheduler. In two, a frame that closes 31 or 45 s after the last fault still gets an extra copy. In the others the debt grows in 30 s from 123 s of data to 161, and from 68 to 80.

**Cause.** Each site is first for half of the streams. When both lag, both make extra copies, and a frame then costs each site's machines 2.08 or 2.63 in place of 1.63.

**The replacement** is in [the links](../docs/links.md#which-copies-are-made). Orders and receipts share one lasting connection to each store, and each write carries all that are waiting.
A Step looks at the frames that have changed, and ten times a second at those under way. It looks at all of them only when a store comes or goes, or a split begins or ends.

## Where it stands

| To reach | Aim | Now |
|---|---|---|
| Recovery with a tenth to spare, and hot streams | always | With frames of 50 MB on 4 and 8 stores, and [of 4 MB](bugs/bug-1200-small-frames-hide-a-full-network.md) on 8. That entry also has 16 and 32 |
| Disks; machines, for 240 dark seconds | 1.26; 1.9 | 1.55; 2.75, in the first round |
| Frames finished under four times too many | 0.9 | **Next to none,** if the sender opens connections as it needs them ([bug 952](bugs/bug-952-too-many-frames.md)) |
| Two outages in turn, with little to spare | passes; catch-up 1.2 | **Failed** on attempts ([bug 971](bugs/bug-971-a-needless-redo.md)); 2.55. That was on six cores, before trial 15 |
| Lines of `custody` and `link` | under 2,162 | **2,394** |

[A wait that follows the sites' pace](bugs/bug-304-a-full-buffer-drains-late.md#a-wait-that-follows-the-sites-pace) has since mended bugs 301 and 304. [The second round](#a-second-round) has the latest plays.

## Where the first round ended

Every figure is one play of one seed. A play such as `story=dark,machine=2.75,after=20` is `go test ./lab/sim -v -run SweepPoint -point ...`.
The first three rows' old figures are from an earlier study. The disks' row is not like for like, because the simulation's disks changed too (trial 4).

| To reach | Old | Aim | Then |
|---|---|---|---|
| Recovery with a tenth to spare | sticks | always | **In part**: see the next table |
| Disks for 240 dark seconds on 16 stores | 751 refused at 1.8 | 1.8, towards 1.26 | **1.55**, with buffers at 95%. An earlier build refused 18 at 1.45 |
| Machines for the same on 4 stores | 3.5 | 2.75, towards 1.9 | **2.75**, with buffers at 88%. An earlier build refused 75 at 2.5 |
| Large prompt outputs on machines of 2.75 (bug 1020) | refuses frames | none | none |
| Frames finished under four times too many | a quarter | 0.9 | **Not measured.** The one pair of runs was starved of processors |
| Two outages in turn, with little to spare (a drill) | fails; catch-up 1.6 | passes; 1.2 | **Failed** on attempts, before the mend of bug 971, with none refused. Catch-up is still 1.6 |
| Lines of `custody` and `link`; their conditions | 2,162; 358 | fewer | **2,381**; 346 |

| Recovery after | With | Outcome |
|---|---|---|
| Both links short for 40 s | machines 1.8, 4 stores, 4 MB | Gains at 1.1 times the data rate. 12 more extra copies as it catches up, probably from a new split |
| The readout cut for 40 s | the same | Loses ground for 50 s more, and then gains (last build but one) |
| The readout cut for 30 s | disks 1.19, links 1.14, 8 stores, hot streams | Gains at once, with no extra copy and disks 98% busy (last build but one) |
| A site dark for 30 s | machines 2.2, 8 stores, hot streams, 4 MB | Holds its ground for 60 s, with some extra copies, and then gains. The old scheduler's buffers fill |
| The same | machines 1.8 | **Still losing after 75 s**, with machines 70 to 90% used. It lags before the fault too (last build but one) |

| Other stories | Old | Then |
|---|---|---|
| A sag, links of 1.1: gaps; live p99 | 47; 3.3 s | 33; 2.2 s |
| The readout's uplink at 1.3: extra copies; seconds lacking at the end; p99 | 1,649; 99; 60 s | 0; 0; 28 s |
| Both links at 40%, a hot buffer of 12 s, machines 3.5: refused | 15 | **20** |
| `TestAWeakStoreLeavesNewFramesToOthers`: worst transit | under 20 s | 3.7 s |

**Passed on the last build,** with `-full`: the kept schedules, `NoOverloadOutlastsItsCause`, the `Links` stories but the even contest, the `OnBusyDisks` stories, `SlowConnections`, the relay stories, `LargeOutputs`, and 30 seeds each of `SlowDisks` and `FullBuffersOnShortLinks`.
The last is at its limit: 3 late refusals against the plain sender's 3, and 193 in all against 332. An early build had 0 against 4 in 60 seeds.
`Halcyon`, `BusyDisks` and 100 new seeds of `AnySchedule`, from 7,000,000, passed too.

**Passed on earlier builds only:** the simulation's whole sample without `-full` and without the planted bugs; 200 seeds of `RandomFaults`; `AHotBufferGetsItsShareAfterAnOutage`; 66 tests of lab/e2e; and these drills, all before trials 9 to 14.

| Drill | Catch-up over what the link allows | Link use | Live p99 meanwhile |
|---|---|---|---|
| half-links | 1.16 | 0.90 | 5.6 s |
| corbel-sag | 1.22 | 0.97 | 1.8 s |
| site-dark | 1.13 | 0.93 | 1.7 s |
| stays-late-after-a-cut | disks set the pace | | 5.7 s |
| big-frames, cut to 60 s, on nine cores | 1.59 | 0.86 | 7.6 s |

**Still expected to fail.** Bug 301: `AFullBufferOnBusyDisks` refuses a frame 17 s late, and `SlowDisks` seeds 19 and 24 refuse one 11 and 9 s late. Bug 304: both schedules of `FullBuffersAtTheEdge` did at their first or second seed, on an earlier build.

## Trials

1. **One order, only a leader holds, and a split once the backlog had grown by a fifth of the buffer,** with no word from the stores. It seemed to need none. But the testbed's story then split for 50 s, with 969 extra copies,
   and with both links short a buffer of 90 s split so late that p99 was 24 s. Splitting as soon as a frame is late, and stopping when extra copies are slow, gave 212 extra copies and 7.5 s.
2. **An extra copy's time tells links from stores:** 0.3 to 0.6 s with both links short, and 1.7 to 4 s on full machines. But pinned frames get none, so a split ran blind through a quarter of the buffer. Stores now say whether they are busy.
3. **Skipping 16 s of a stream at a time** cut a sag's gaps from 188 to 51, together with newest-first for spare copies. Just after a return it made live frames wait 20 s, so it is not done then.
4. **Disks were only 75 to 88% busy, and that was the simulation's fault.** Letting more of a copy queue for its disk gained 4 points. A trace then showed a disk's backlog jump from nothing to a whole frame:
   the disk's chunk had not been shrunk with the frames, so 50 MB was one write. With chunks that stand for 8 MiB, the same scheduler kept them 100% busy. Smaller chunks would need another alignment.
5. **Paced reads then stuck,** because a small piece paid for a block of 4 MiB, where a real one has 64 KiB. A block that was read in the last second is now free, and the story passes. Both changes to the simulation want a second reader.
6. **Connecting for orders while a store is still silent** took live p99 after a return, at a round trip of 250 ms, from 3.7 s to 2.9. Skipping every frame of a dark site at once gave 5.3 s. More spare orders gained nothing. Link use there is 0.94 against the old 0.96, which we did not trace.
7. **Offering a late frame to both sites, for whichever began first,** made 200 orders a second, and left many copies half across. A frame now has one live order.
8. **Ending any split that lost a fifth of the buffer** failed half-links, with 92 refused: the links have a twentieth to spare, and cannot win that back. Without the rule it passed.
9. **Spare copies waited 20 s at a weak home.** They now leave a busy store while they are young: 3.7 s. The stores' beat on the order connection had never been started, which we found only then.
10. **A copy that was wholly read, and waited for a slow disk, was taken for stalled,** moved, and written twice. That failed `FewStreamsOnBusyDisks`.
11. **Moving an extra copy that others had overtaken** wrote about a sixth of them twice: 72 refused with machines of 2.9. Moving it only from a silent store: none at 2.75.
12. **Late reads were the sign of a full machine,** but reads of 4 MB are never late, and the split stuck at machines of 1.8. The sign then became the share of time in which transfers inside the site are under way. Trial 15 replaced it.
    A worker that reads slowly, or is paused, may make its store look busy.
13. **Two busy sites each led at some buffers,** and both made extra copies. The lead must now be 16 s if both are busy. We did not measure that apart from 12.
14. **Keeping a split whose need is proven,** with a margin of an eighth, took the hot buffer of 12 s from 23 refused to 20, which may be chance.

## A second round

15. **Hot streams on tight machines.** We had blamed the choice of store. The cause was the window: a store that the link alone filled did not call itself busy, and wanted what its disks could write, which was the whole window.
    A store now measures the speed of its transfers within the site, which is what its network has to spare. The table has machines of 1.8, skew 1, and one play a row.

    | Streams/stores; frames; fault | Intake afterwards, over the data rate | Machines used |
    |---|---|---|
    | 24/8; 4 MB; dark, before | 0.67 to 0.86 | 1.16 to 1.77 |
    | The same, after | **0.68 to 1.08**, still losing a little | 1.18 to 1.80 |
    | 12/4; 50 MB; dark | 1.04 to 1.18, with no extra copy | 1.71 to 1.80 |
    | 12/8; 50 MB; the readout cut | 1.04 to 1.20, with no extra copy | 1.79 to 1.80, after ten seconds |

    The rows of 50 MB were not played before the change. With 4 MB, a store took 20 MB/s for up to 3,700, since a socket's buffer takes the whole frame at once.
16. **A slow extra copy as a sign of strain** was deleted, since that measure includes it.
17. **On real processes that are short of processors, the window is too small.** Late answers pass for the link's queue, and the window falls to 0.1 s of the link, of which two thirds are in flight.
    A floor of a round trip plus 0.1 s took link use from 0.77 to 0.87 in one pair of drills. It was not kept: `TestTheWindowFollowsASag` fails with it, and with 0.075 s.
    A drill with connections of 0.22 MB/s and frames of 4 MB failed on six shared cores, before trial 15, with a median transit of 8.6 s and one refusal.
18. **A live copy opens all its connections at once,** where it waited for the first to deliver. In `TestLinksWhoseRouteGrowsLonger`, which allows 3.5 s, live p99 was 2.9, 3.2 and 3.6 s in three plays, and is now 2.9 s in each of four.
19. **A quarter of `AnySchedule`'s seeds limit the machines.** Seeds 7,100,001 and 7,100,006, among the first six, refused a frame late. Each has one stream of 1 MB, which is too much for its home. We count them as trial 15's blindness (bug 1200) by their likeness, and they are expected to fail. Played on with its limit, the first also gives a result 8 s after its deadline.
20. **Drills after trial 15, on six cores.** slow-connections, stays-late-after-a-cut and half-links passed, the last with a catch-up of 1.20. crawling-stores left those cores 2% idle, and **failed twice**: with 3,319 refused beside a compiler, and with 125 alone.
    The old scheduler passed its one play there, with buffers at 74%. Both kept up during the faults, and lost ground once the crawling stores took their part of the processors again.

## What to try next

1. Play 10,000 new seeds, and sweep 16 and 32 stores with hot streams. A play of 24 streams costs a second of CPU for each of its own.
2. Count a transfer within the site until its last byte is acknowledged, for frames that fit a socket's buffer.
3. Machines below 2.75: with one site dark and machines of 1.8, workers' reads took half of the network while frames fell behind. They could yield further while a buffer is nearly full.
4. Tell a busy machine from a queue on the link by the kernel's round trip.
5. Size: `owesRoom` and `nearbyShare` in `link` may be needless now, and so may `split.proven` and the keepers' `Recent` fetches.

## Tests that changed

| Removed | Successor |
|---|---|
| `AStreamLeavesASiteWhoseLinkLags`, `ASlowFirstCopyIsRescued...`, `ACrowdedBufferSendsItsBacklogToOneSiteOnly` | `SitesWhoseLinksAreBothShortTakeDifferentFrames` |
| `ALargeFrameIsGivenTimeToCross...` | `AFrameThatIsCrossingGetsNoExtraCopy` |
| `ABufferThatIsBehindHasSecondCopiesFetched...` | `InASplitAFrameLeavesTheReadoutOnce` |
| `ACrowdedBufferSendsItsSecondCopiesItself`, `APinnedFrameGetsNoExtraCopyAtAStrainedSite...` | `APinnedFrameGetsNoExtraCopy`. In a split, even a crowded buffer now leaves them to the other site |
| `AStrainedSiteGetsOneStreamsFramesAtAllItsStores` | `BusyStoresShareOneStreamsFrames` |
| `APinnedFrameGivesWayWhileAFrameWaitsForRoom` | `InACrowdedBufferPinnedFramesGiveWay...` |
| `ACrowdedBufferThatWaitsForDisksFinishes...` | `ASiteFinishesFramesBeforeItBeginsMore` |
| `AStrainedSiteIsAskedForAnExtraCopyOnlyOnce` | `AnExtraCopyStaysWithItsStoreUntilThatFallsSilent` |
| `ALiveCopyThatHasWaitedGivesWayToANewOne` | `CopiesThatFreeABufferGoByAge...`, `OnlyASiteThatIsWellAheadHoldsFrames` |
| `RanksKeepTheirNumbersBetweenNodes` | None: older nodes cannot take these orders |

Four other tests of `custody` no longer expect an extra copy of a pinned frame, or expect a dark site's two seconds later. `BusyDisksTakeCopiesInTheLinksOrder` and the store's `ACopyThatWaitsForItsDiskHoldsUpNoOther` use the new ranks.
`AFullStoreDoesNotScatterAStream` was expected to fail, and passes. No second reader has checked any of these.

## The links' limits

These are from the simulation, before the present rules for ordering copies, with twelve streams and a link of 1.5 times their rate, while a site catches up after ten dark seconds. Each figure is one play of
`go test ./lab/sim -v -long -run LinksSweep`, or in the first row of `-full -run Links`. The simulation does not play TCP packet by packet, and its measure of use can be 0.03 too high.

| Frames | Round trip | One connection | A link that shares fairly: use; live p99 | A link that drops packets and shows no delay |
|---|---|---|---|---|
| 50 MB | 50 ms | 25 to 80 MB/s | 0.98; 2.1 s | 0.97; 2.8 s |
| 50 MB | 50 ms | 10 MB/s | 0.97; 2.1 s | 0.95; 2.2 s |
| 50 MB | 50 ms | 5 MB/s | **0.87**; 2.7 s | **0.88**; 2.7 s |
| 50 MB | 200 ms | 25 to 80 MB/s | 0.96; 2.9 s | **0.86**; 3.5 s |
| 50 MB | 300 ms | the same | 0.95; 3.0 s | **0.76; 15 s** |
| 4 MB | 50 ms | the same | 0.98; 2.4 s | 0.94; **6.6 s** |
| 4 MB | 300 ms | the same | 0.93; 2.8 s | **0.77; 5.6 s** |
| 100 kB | 50 ms | the same | 1.03; 2.4 s | 1.01; **10 s** |
| 100 kB | 300 ms | the same | 0.97; 3.1 s | 0.91; 3.4 s |

So a link with next to no queue should be short, and its frames large. No frame was refused in any of these plays.
