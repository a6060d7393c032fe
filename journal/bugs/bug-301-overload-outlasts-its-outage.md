# Bug 301: an overload outlasted its outage

**How it showed.** An independent review found it. With disks of 1.6 times the data rate, a cut of 16 s left the cluster refusing frames from 100 s on, until the detector stopped.

**Cause.** A store wrote whatever reached it, and a neighbour's bytes reach it first. So a late frame's extra copy overtook the first and second copies, and backfill did not
give way to either. Each frame then cost three writes, which the disks did not have, and the next frame was later still.

**Fix.** The link's order now holds at the disks too (`internal/link/disks.go`). A disk is given half a second of work, and the rest waits in the queue.
Extra copies rank below second copies, and backfill below both. A crowded buffer that waits for the disks finishes its oldest frames before it begins more. [The links](../../docs/links.md#frames-come-first) has the rules.

**Tests.** `TestAnOutageOnBusyDisksPasses` failed before the fix in all three cases. `TestBusyDisks` has frames of 50 MB, and `TestBusyDisksSweep` other speeds and unequal sites.
3.6 GB/s was not played again.

**Cost.** There are three more ranks. Between nodes they are sent as old ones, so a keeper does not tell Ahead from Backfill when it divides the link. On busy disks a frame waits longer for its extra copy,
and a crowded buffer's newest frames wait longer for their first. Where syncs take seconds, copies of under 64 KiB are limited to 2 MiB a sync on each disk.
A buffer notices busy disks only after two seconds, so one that is nearly full when the sites return can still refuse a few frames in the first ten.

**What failed.**
- Letting a neighbour's copy in whenever the disk had room. It took the room that had just been made for a better copy, whose bytes were still on the link, and 95% of frames got an extra copy with no fault at all.
- Leaving a crowded buffer's second copies Late, which is newest first. The buffers that had caught up then starved the full ones.
- Ranking first copies Ahead in every crowded buffer. Where the link was the limit, second copies took it from them.
- Measuring how far ahead a frame is from the oldest unfinished one. One stuck copy then put a whole buffer behind all the others.

**An independent review** read the queue for deadlocks, lost copies and cancelled requests, and found none. It found two faults that the fix had made, and both are mended.
- A store used to decline frames when its writes took a second, which a short queue prevents. So frames piled up at a store with half the speed that it needed, beside idle ones, and the worst took 43 s to arrive.
  A store now declines new frames while one has waited two seconds for its disks. The worst then takes 10 s, where it took about 4 s before this bug's fix. `TestAWeakStoreLeavesNewFramesToOthers` failed first.
- One write that had waited out a hang outweighed the few that followed, so the disk was taken for slow for 33 s after a hang of a minute. A write now weighs a second at most. `TestADisksRateRecoversFromAHang` failed first.

It also played some 25 random schedules on disks of 1.3 to 2.5 times the data rate. None lost a frame that had been taken. Four, at 1.3 and 1.6 times, refused frames while the sites as a whole could write them.
Those have only a few streams.

## A few streams

With one or two streams, a store needs seconds for each frame. `TestFewStreamsOnBusyDisks` refused frames with next to no fault, and so did one stream of 50 MB frames on disks of 1.6 times its rate. Traces showed two causes.

- A stream's frames went to its first home until that declined, and once all had declined they went to the first home again. So some stores had three frames waiting while others idled.
- Every pinned frame was late, and got an extra copy. That frees no room. It began whenever a disk was idle for a moment, kept it for seconds, and made the store decline the second copies that would have freed the pins.

**Fix.** For ten seconds after a store has refused a copy, its site counts as strained. The buffer then asks first the stores at which it has the least on order. It orders no extra copy of a pinned frame there while the other site answers.

| Seeds of `TestFewStreamsOnBusyDisks` | Without a refusal |
|---|---|
| A disk is given as little as 32 KiB, and not 2 MiB (not kept) | 4 of 10 |
| The least loaded store is chosen only when all have declined (not kept) | 2 of 8 |
| Both of those | 6 of 8 |
| The fix | 10 of 10 |

The smaller share for a disk was also left because disks whose every write is slow would then get one copy at a time.

**Tests.** That test, `TestAStrainedSiteGetsOneStreamsFramesAtAllItsStores` and `TestAPinnedFrameGetsNoExtraCopyAtAStrainedSiteWhileTheOtherIsThere` all failed before the fix.

**Cost.** A strained site's frames are more scattered over its stores, and a store that is full or draining keeps its site strained. A pinned frame may then wait for its second site with one copy at the first, beside the buffer's own.

## What is left

A buffer that an outage has filled can refuse frames from 8 s after the sites are back, if it has one or two streams and the disks write twice their rate or less. A frame then needs two writes of two seconds or more, one after the other,
and the buffer begins to finish its oldest frames only once an extra copy has been late. `TestAFullBufferOnBusyDisks` is expected to fail, and `TestSlowDisks` marks such seeds in the same way.
Taking any refusal for a sign of busy disks would be quicker. It was not tried, since a full store refuses too, and that order does harm where the link is the limit.

In that test's story, 20 of 24 seeds refuse a frame late, the first one from 8.5 to 20.5 s after the sites are back. With the simulation's earlier draws, 23 of 24 did, from 8.5 to 22.5 s.

**The refusals do not end by themselves.** An independent review found that 22.5 s is only the story's last frame. With 180 frames in the place of 60, each of four seeds still refused frames over two minutes after the sites were back,
32 to 40 in all, and the slowest result took 3.5 minutes. With frames of 50 MB they refused 19 to 31, the last from 103 to 139 s after. Without the faults they refused none. So with one stream, on four disks a site of half its rate each,
the overload still outlasts its outage. To see it, set `Frames` to 180, `Deadline` to 15 minutes and `Settle` to 10 minutes in that test.

## Why those refusals go on

**The disks can keep up.** The eight of them write four frames a second. The stream needs two of those writes, and its outputs about a tenth of that. Traces of seed 19, from 70 to 170 s, show two causes.

- **With small frames, falling behind still makes a frame dearer.** A crowded buffer takes a store that has acknowledged nothing for 0.75 s for one that may have died, and asks another for the extra copy (`neglected` in `internal/buffer/custody/orders.go`).
  Here a write takes 2 s, and a disk's 2 MiB are twenty frames. So the buffer asks the neighbours in turn, and each finishes its copy although the order was cancelled. Many frames of 100 kB got two or three extra copies.
  The disks were never idle: they wrote 401 copies in those 100 s, and 202 were extra ones.
- **With large frames, the disks stand idle.** They wrote only 220 copies of 50 MB, while frames waited 25 s for their first. A store wants a copy's whole size of the window even if its disk has no room for a piece (`wants` in `internal/link/queue.go`).
  One such copy fills the site's window, and the other stores get no credit. That was read from the code and borne out by the attempts below. The credit itself was not traced.

Each attempt was played with 180 frames, with a byte standing for a KiB. Most refusals that remain fall in the outage itself.

| Attempt | Frames | Seeds | Refused | The last late refusal, after the sites are back | Writes a byte, with backfill |
|---|---|---|---|---|---|
| None | 50 MB | 19 | 20 | 111 s | 3.05 |
| None | 100 kB | 19 | 34 | 144 s | 4.64 |
| A: a store wants at most four times its disks' room | 50 MB | 19 | 18 | 12 s | 2.80 |
| The same, with once its room | 50 MB | 19 | 18 | 12 s | 2.76 |
| No new second copy of an unpinned frame while the buffer waits for disks | 50 MB | 19 | 20 | 22 s | 2.99 |
| An extra copy waits five seconds for the second copy | 50 MB | 19 | 31 | 110 s | 2.92 |
| B: at a strained site, an extra copy is not taken from its store for being slow | 100 kB | 19, 20 | 19, 17 | none, 14 s | 2.68, 2.74 |
| The same, for first copies too | 100 kB | 19, 20 | 19, 16 | none, 10 s | 2.74, 2.82 |
| No store is ever taken for dead by its slowness | 100 kB | 19, 20 | 19, 16 | none, 19 s | 2.67, 2.75 |
| A and B | 50 MB | 19 to 22 | 18, 17, 12, 7 | 12 s, 14 s, none, none | 2.77 to 2.86 |
| A and B | 100 kB | 19 to 22 | 19, 17, 13, 9 | none, 14 s, none, none | 2.68 to 2.77 |

Giving a disk as little as 32 KiB, or either of the two rules for second copies, made no clear difference on top of these.

**A and B end the refusals in those eight plays. B is in the code, and A was taken out again.** They are a dozen lines, and leave the rules for `held` alone.
`TestTheRefusalsOfAFullBufferOnBusyDisksEnd` and `TestAStrainedSiteIsAskedForAnExtraCopyOnlyOnce` failed without them.

With both, the whole simulation and every other drill passed, but `big-frames` failed twice: once with 9 frames refused, beside a simulation at idle priority, and once on a quiet machine with a frame saved after 13 s.
A third play, beside other clusters, says nothing. Without either it passed in its one play. The machine's disk stalled in all of them, less often in the last, so A is suspected and not shown to be the cause.
So with large frames the refusals can still go on for as long as the detector does.
Seed 12 of `TestSlowDisks` passed with A, and is expected to fail without it. It refuses a frame of 50 MB with no outage, behind links of 1.2 times the rate, with one site's disks at 1.3 times and one of the other's failed.

B has a cost: if a store of a strained site does die, its extra copies wait until it is found silent. And three of the eight plays still refuse a frame after the eight seconds that are allowed. Nor do they mend bug 304: its schedules 1615 and 1679 still refuse a frame late.

## An independent tester's try

On real processes, a full store beside a killed one, with and without the other site paused, and a draining store beside a paused one, also with frames of 50 MB, made the buffers refuse no frame.
The scattering is real, and lasts while the store is full: with one of four stores full, three streams of 64 frames lay in 44 pieces, where the older build left 12. What that costs keepers over a long run has not been measured.
A rule that would end it, which has not been tried: only a store that declines because it is slow strains its site.

`TestAFullStoreDoesNotScatterAStream` in internal/buffer/custody shows the scattering, and is expected to fail: 60 frames lie in 55 pieces, against 4 at the other site. It passes if no site is ever strained.

## With the new scheduler

The refusals end: in `TestTheRefusalsOfAFullBufferOnBusyDisksEnd` the last comes 15 s after the return. But eight seconds are allowed. These are five seeds of `TestAFullBufferOnBusyDisks`, and each row includes those above.

| | Refused | Seeds with a late refusal |
|---|---|---|
| As it was | 74 | 5 |
| The first store to answer no longer gets all orders; the buffer insists on the least loaded; no spare orders while live ones wait; frames wait longer | 73 | 4 |
| Stores' beats count towards a site's strain; two busy sites skip no copy that is crossing; a disk gets at most two seconds' work (the last was not kept) | 76 | 4 |

So none gains anything that five seeds can show. The first did end what a trace had shown, eight frames in a row at one store. What remains in the traces is the split that begins at the return, before any store can say that it is busy.
When it ends, the sites have different frames half finished, and the copies that were called off are already at the disks.

## The end

[A wait that follows the sites' pace](bug-304-a-full-buffer-drains-late.md#a-wait-that-follows-the-sites-pace) mended it. All twenty seeds of `TestAFullBufferOnBusyDisks` and all thirty of `TestSlowDisks` pass.

That held only for a detector that can wait 30 s. With a wait of 4 s, all twenty seeds still refused a frame late. [Slack that an outage cannot use up](bug-304-a-full-buffer-drains-late.md#slack-that-an-outage-cannot-use-up) mended that, and none does now.
