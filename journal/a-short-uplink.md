# Telling a short uplink from full stores and a full link

**Problem.** [On real hosts](testbed-survey.md#the-first-plays) buffers could send only 0.9 to 1.5 times their streams' rate. Yet they sent 1.4 copies of each frame while they were full, a link stood half empty beside a debt, and frames were refused.
The simulation had shown none of that. [Flow control](../docs/links.md#late-buffers) has the rules that came of it.

## Reproducing it

Short uplinks alone gave a live p99 of 11 s and a link use of 0.94. What was missing was that real connections within a site are slow too. A store measures its spare network by its workers' reads, so it then calls itself full with half of its network idle.
With `nearby`, the simulation collapses as the hosts did. That the hosts had the same cause is an inference: their report shows next to no copies between the sites from 30 to 50 s, and has no record of what the stores said.
A buffer's shared processor is modelled only as an uplink of 1.3 that varies by 15%.

All stories are `TestSweepPoint` with `streams=9,story=testbed,buffer=15,outage=53,after=60,bufferlink=1.3,noise=0.15`, and these:

| Story | Settings | Before: refused; live p99; link use | After |
|---|---|---|---|
| Busy | `stores=5,machine=5,nearby=120e6` | 0; 25 s; 0.85 | 0; 7.5 s; 0.96 |
| Very busy, two seeds | `stores=5,machine=4.5,nearby=50e6` | 10 and 0; 35 and 30 s; 0.47 and 0.50 | 0; 22 and 9 s; 0.81 and 0.90 |
| A store at a twentieth | `stores=6,machine=5.5,nearby=120e6,slowstores=1,slowto=0.05` | 8; 32 s; 0.54 | 0; 15 s; 0.94 |
| Equal machines | `stores=5,machine=5`, with no uplink limit and no noise | 0; 1.8 s; 0.98 | The same |

The first and last "after" are from slightly earlier builds. So is a play at the full size: 80 buffers with uplinks of 2, eight of them down to 1.1, and 82 stores a site, eight of them at a quarter.
It took all 28,800 frames, with a live p99 of 9.3 s and a link use of 0.92, and broke no promise. It stops with its last frame, so the settling was not judged.

## The causes, and each rule's gain

Each figure is one play. Timings alone move a p99 by several seconds.

| Cause | Rule | Without | With |
|---|---|---|---|
| One site's full stores made a late buffer send twice. But the other site can bear the extra reads | Both sites must be full | Slow: p99 35 s; use 0.79 | 15 s; 0.90 |
| Stores that only seemed full did the same | A store is not full to a buffer that is outpaced | Very busy: 13 and 24 s; 0.78 and 0.67 | 11 and 9 s; 0.94 and 0.95 |
| A source may want 1.8 s of its rate, of a window of 0.6 s. So crawling first copies filled the window | A late, outpaced buffer wants 0.4 s | Busy: 19 s. Slow: 22 s. The link's model: use 0.33 | 7.5 s; 10.5 s; 0.93 |
| Behind a short uplink all live orders are slow, which hid a slow store. Copies waited 30 to 50 s at it or from it | Copies between stores are timed too, slow stores get no orders, and a copy that crawls moves | Slow, two seeds: 14 and 15 s; worst wait 69 and 64 s | 12 and 10 s; 45 and 47 s |
| A site that came back took its last seconds from the buffer | A scarce uplink leaves those to the other site | Like `short-uplinks.yaml`, three seeds: 6.6, 4.5 and 6.3 s | 5.1, 5.2 and 4.6 s |

**Those rules cost too much where the stores really are the limit.** Frames were sent once in vain, and two schedules of the simulation had a late result. Three guards followed:

| Guard | Without | With | Before all this |
|---|---|---|---|
| An uplink that has lately carried 1.9 times its rate is ample, and the old rule holds | Machines of twice the rate: 35 s owed after a cut. Hot streams: 16 s | 30 s; 9 s | 30 s; 9 s |
| A buffer wants little only once it has really been seen outpaced, and full stores finish what they have begun | `small_frames_delay_results.json`: a mean worst wait of 51 s in 8 timings | 37 s in 12, on a close build | 34 s in 8 |

On disks of 1.6 times the rate, `SlowDisks(18)` still has a mean worst wait of about 39 s, against 33 before.

## What lost

| Trial | Outcome |
|---|---|
| A filling buffer always sends once | Mends the hosts' story. On machines of twice the data rate the debt then grows without end: 60 s owed, against 30 |
| It sends twice only if its uplink has lately carried 1.7 times its rate | Good in every story, and it came back as a guard. Alone, we expect a long overload to leave it in the state above |
| A buffer is not outpaced at a busy store that has nothing to compare, or unless its pieces queue | The very busy story collapsed again: p99 of 37 to 42 s |
| The same, only at a store whose disks are busy | Bug 1440's test lost three frames |
| A store takes its peak intake for its capacity | Alone, it left the slow story with a buffer 99% full |
| Every late buffer wants little, outpaced or not | With both links at 40%, the first copies' p99 rose from 4 s to 15 |
| Only two orders a site, and as many as ended in the last second | About a second less at p99. Not kept: by our reckoning it starves a buffer whose copies take seconds for another reason |
| Late copies from a scarce uplink do not make a store hold back other work | No gain, and worse with both links short |
| Frames that an outage left keep the rank Late | No gain |

On a link with one endless queue and no congestion control, which is the link's model, the copies that are let in slow an outpaced buffer. With uplinks at 70% of the link, first copies got 0.73 of what they could, against 1.00.
Also asking the round trip for a queue gave 0.90 there, but 0.68 against 0.84 at 40%. So a buffer just withdraws its word once half of it is frames that no site has. With a third, the very busy story more often stayed there.

## The window

**Bug 3301.** In `short-uplinks.yaml` Corbel was repaid 22 s after the cut, but Ridgeway had meanwhile got only 15 of its 24 MB/s. Its requests waited in Corbel's queue, and it took that for its own.
A keeper's ping now asks for the other's clock, and counts only the way back. The catch-up fell from 29.2 s to 23.6, in one play each, and `TestOthersUnsteadyQueueDoesNotCloseTheWindow` passes.

**Bug 6300.** We had blamed the window's horizon, but raising it alone changed nothing: 0.28 of the model's link was used. A connection's depth allowed for a round trip of at most 0.3 s. With both mended, the link is full after 5 to 15 s.
`far-readout.yaml` now refuses no frame, where it refused 7. It still fails, since 16 frames were saved late, after up to 13 s.

## Second copies that fell behind the debt

A buffer gives the second site 8 s to fetch a frame that was sent once. When it then lets go, the frame is just outside the eight newest, so keepers fetched it as backfill.
A keeper now fetches first whatever a buffer has just let go. And the frames that a cut left in a buffer no longer share a rank with new frames' second copies, where they went first as the older ones. Tried alone, that had gained nothing.

Each figure is one play's live p99 and worst transit, in seconds. The second column also has [the new rules for backfill](bugs/bug-6580-backfill-stays.md#the-mend).

| Story | Before | Let-go frames first | Both |
|---|---|---|---|
| Busy, seed 2 | 8.7; 39 | 6.8; 11 | 7.0; 12 |
| Very busy, seed 1 | 11.9; 43 | 14.0; 28 | 10.9; 17 |
| Very busy, seed 2 | 14.4; 34 | 9.5; 14 | 8.5; 25 |
| A store at a twentieth | 11.5; 51 | 12.9; 43 | 11.1; 51 |
| 20 equal stores a site, frames of 2 MB | 2.1; 3.1 | | 2.0; 2.8 |

The last story catches up in 42 s and sends 2.10 bytes for a byte with either build. In the very busy story's first seed, the link's use fell from 0.95 to 0.90.
A trace of the slowest frames shows what remains. Second copies wait 3 to 10 s at busy stores, or have their only source at the slow one. And a keeper often asks another store than the buffer did, so that a begun copy crosses twice.

## What is left

- **On the testbed** `true-rate-6` now refuses nothing, also with three slow hosts, and its catch-up is 1.71 times what the link allows. But its live p99 is 25 s. For 30 s after the cut, second copies of frames that were sent once take 8 to 30 s, while backfill has 600 MB/s.
  We infer that they [fell behind the debt](#second-copies-that-fell-behind-the-debt). The mend has not been played on real hosts.
- The very busy story has a second steady state. Once half of a buffer waits, the second copies starve again, and the debt stands. No frame was refused in it.
- `short-uplinks.yaml` gave a live p99 of 5.3 and 5.8 s, but a catch-up of 1.51. Its yardstick of 15.6 s sends the oldest frame first, and lets live ones wait five seconds. With live frames first, 485 MB over the spare 23 MB/s take 21 s, which is 1.35.
- Bug 4062 is unchanged: six timings gave 17 to 35 s, against 11 to 51 before. Bugs 1637, 3061, 3063 and 3145 still show in their own tests.
- Of 200 new seeds of `TestSlowMachines`, one had a late result. Its one stream stayed on a home at a tenth of the speed, with nothing to compare that with.
- The site's window is still allocated at each report, and not once a tick. A report costs 13 µs at 90 stores and 41 µs at 400, so 215 stores that report 40 times a second would hold its lock a fifth of the time.
