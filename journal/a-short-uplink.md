# Telling a short uplink from full stores and a full link

**Problem.** [On real hosts](testbed-survey.md#the-first-plays) buffers could send only 0.9 to 1.5 times their streams' rate. Yet they sent 1.4 copies of each frame while they were full, a link stood half empty beside a debt, and frames were refused.
The simulation had shown none of that. [Flow control](../docs/flow-control.md#late-buffers) has the rules that came of it.

## Reproducing it

Short uplinks alone gave a live p99 of 11 s and a link use of 0.94. What was missing was that real connections within a site are slow too. A store measures its spare network by its workers' reads, so it then calls itself full with half of its network idle.
With `nearby`, the simulation collapses as the hosts did. That the hosts had the same cause is an inference: their report shows next to no copies between the sites from 30 to 50 s, and has no record of what the stores said.
A buffer's shared processor is modelled only as an uplink of 1.3 that varies by 15%.

All stories are `TestSweepPoint` with `streams=9,story=testbed,buffer=15,outage=53,after=60,bufferlink=1.3,noise=0.15`, and these:

| Story | Settings | Before: refused; live p99; link use | After |
|---|---|---|---|
| Busy | `stores=5,machine=5,nearby=120e6` | 0; 25 s; 0.85 | @real |
| Very busy, two seeds | `stores=5,machine=4.5,nearby=50e6` | 10 and 0; 35 and 30 s; 0.47 and 0.50 | @hard |
| A store at a twentieth | `stores=6,machine=5.5,nearby=120e6,slowstores=1,slowto=0.05` | 8; 32 s; 0.54 | @slow |
| Equal machines | `stores=5,machine=5`, with no uplink limit and no noise | 0; 1.8 s; 0.98 | @eq |

## The causes, and each rule's gain

Each figure is one play. Timings alone move a p99 by several seconds.

| Cause | Rule | Without | With |
|---|---|---|---|
| One site's full stores made a late buffer send twice. But the other site can bear the extra reads | Both sites must be full | Slow: p99 35 s; use 0.79 | 15 s; 0.90 |
| Stores that only seemed full did the same | A store is not full to a buffer that is outpaced | Very busy: 13 and 24 s; 0.78 and 0.67 | 11 and 9 s; 0.94 and 0.95 |
| A source may want 1.8 s of its rate, of a window of 0.6 s. So crawling first copies filled the window | A late, outpaced buffer wants 0.4 s | Busy: 19 s. Slow: 22 s. The link's model: use 0.33 | 7.5 s; 10.5 s; 0.93 |
| Behind a short uplink all live orders are slow, which hid a slow store. Copies waited 30 to 50 s at it or from it | Copies between stores are timed too, slow stores get no orders, and a copy that crawls moves | Slow, two seeds: 14 and 15 s; worst wait 69 and 64 s | 12 and 10 s; 45 and 47 s |
| A site that came back took its last seconds from the buffer | A scarce uplink leaves those to the other site | Like `short-uplinks.yaml`, three seeds: 6.6, 4.5 and 6.3 s | 5.1, 5.2 and 4.6 s |

**The cost.** Where the stores really are the limit, a few frames are now sent once in vain. On machines of twice the data rate, 50 s after a cut of 40 s, 35 s of data were still owed, where 30 had been. With hot streams on machines of 1.8 it was 16 against 9. No frame was refused.

## What lost

| Trial | Outcome |
|---|---|
| A filling buffer always sends once | Mends the hosts' story. On machines of twice the data rate the debt then grows without end: 60 s owed, against 30 |
| It sends twice only if its uplink has lately carried 1.7 times its rate | As good as the rule that was kept, in every story. But an overload that holds it below that for ten seconds would leave it in the state above, and an uplink of 1.8 would pass for ample. Neither was played |
| A store takes its peak intake for its capacity | Alone, it left the slow story with a buffer 99% full |
| Every late buffer wants little, outpaced or not | With both links at 40%, the first copies' p99 rose from 4 s to 15 |
| Only two orders a site, and as many as ended in the last second | About a second less at p99. Not kept: by our reckoning it starves a buffer whose copies take seconds for another reason |
| Late copies from a scarce uplink do not make a store hold back other work | No gain, and worse with both links short |
| Frames that an outage left keep the rank Late | No gain |

On a link with one endless queue and no congestion control, which is the link's model, the copies that are let in slow an outpaced buffer. With uplinks at 70% of the link, first copies got 0.73 of what they could, against 1.00.
Also asking the round trip for a queue gave 0.90 there, but 0.68 against 0.84 at 40%. So a buffer just withdraws its word once a third of it is frames that no site has.

## The window

**Bug 3301.** In `short-uplinks.yaml` Corbel was repaid 22 s after the cut, but Ridgeway had meanwhile got only 15 of its 24 MB/s. Its requests waited in Corbel's queue, and it took that for its own.
A keeper's ping now asks for the other's clock, and counts only the way back. The catch-up fell from 29.2 s to 23.6, in one play each, and `TestOthersUnsteadyQueueDoesNotCloseTheWindow` passes.

**Bug 6300.** We had blamed the window's horizon, but raising it alone changed nothing: 0.28 of the model's link was used. A connection's depth allowed for a round trip of at most 0.3 s. With both mended, the link is full after 5 to 15 s.
`far-readout.yaml` now refuses no frame, where it refused 7. It still fails, since 16 frames were saved late, after up to 13 s.

## What is left

@left
