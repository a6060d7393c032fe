# What keepers and the ledger cost

**The problem.** In steady.yaml, 6 keepers took 1.13 cores and 9 members 0.60, for 12 frames a second. Together they were put on a processor 41,000 times a second. By `perf`, a keeper spent 20% in Go's scheduler, 19% in its `sysmon` thread and 33% in HTTP/2. Our own logic was under 15%. So the cost is the number of times that a process wakes, and not what it then does.

| Change | Why |
|---|---|
| Chores sleep until a multiple of their period (`clock.Tick`) | Some twenty loops each woke the process on its own. We did not make them events, since most notice the passing of time, and a loop that only looks cannot miss one |
| A pause is taken only if the next event comes too soon (`clock.Pace`) | Each step, write and answer was followed by a timer |
| A followed listing is flushed when it has news | It woke 50 times a second |
| A machine holds a keeper's question until it has a new frame, or until the keeper's next tick (`storage.Bell`) | Each frame changes an inventory about eight times, and only the first is waited for. The 20 ms for which all news gathered are gone |
| A backup is made when somebody waits for it, and otherwise twice a second | Every keeper backed up every commit, read or not |
| Two writes may be on their way, and the rest gather | A timer allowed ten a second. Batches now grow with the round trip |
| A follower acknowledges its entries once, and gRPC has fixed windows | Raft answered each notice of a commit, and gRPC followed messages with pings |
| Brief tasks are claimed ahead (`dispatch/ahead.go`), and a freed slot is filled in the answer to its news | A slot stood empty for the claim's 100 ms, and for two polls that were up to 250 ms apart. `TestBriefTasksDoNotWaitForTheLedger` fails without it |
| A run lists its conflicted series, and results that came together share an inquiry | For each followed result, a keeper took the view's lock and sorted every stream. That was 22% of its time at 600 streams |
| A frame goes first to a worker with its store's host name | It then crosses no network. On one machine there is no gain to measure |
| A calm keeper or member uses one processor, and lets its sleeps end 1 ms late (`internal/thrift`) | Go then wakes no second thread, and `sysmon` looks in a fiftieth as often. In single noisy plays each half gained under 10%, and both 32% |

## What each gained

Eight builds played 22 s of steady.yaml side by side, on four cores each, three times. These are the cores of keepers and members together, over 12 s. The machine was short of processors, most of all in the first two plays, in which f8cda1f failed the drill.

| Build | Cores | The change gains |
|---|---|---|
| f8cda1f | 1.74, 1.55, 1.76 | |
| 407e5a1e, which has wire's cheaper calls too | 1.12, 1.00, 0.85 | |
| Without thrift | 1.68, 1.39, 1.25 | 28 to 33% |
| Without common ticks | 1.29, 1.00, 0.86 | 0 to 13% |
| With a site's stores answering every 25 ms | 1.16, 0.99, 0.92 | 0 to 7% |
| With both acknowledgements | 1.25, 1.01, 0.84 | 0 to 10% |
| With a backup every 50 ms | 1.12, 0.96, 0.84 | nothing |
| A further try: hearing every 400 ms | 1.13, 0.91, 0.81 | 0 to 9%. Not taken, since `saved` would come later |

Every build took 2.10 to 2.12 WAN bytes for a byte. The unpaced writes were not measured alone.

**The aim was a fifth, and we reached half to two thirds.** Our guess that timers were the cost was wrong: removing most of them is lost in the noise. It is the messages. Each second a keeper has 54 answers about inventories, 20 censuses, 19 records, 17 exchanges for its readers' catalogs, 14 polls, 13 questions to members, 6 backups and 5 writes, and a site's first keeper 54 requests for credit. Nine members then store and apply 30 writes a second, which alone costs a fifth of f8cda1f's sum. No goroutine's work is more than 17% of either profile.

**A cost.** Results now outrun the view of their outputs. A pass that named such an output as its file got 503 (bug 1523), so `Locate` now waits for every caller, and a later pass's outputs are urgent news.

## 2,400 streams and 1,000 machines

`BenchmarkSteady` with `-buffers 800 -stores 100 -streams 2400` met these, one after the other.

| What happened | Cause | Now |
|---|---|---|
| The stand-ins fell silent once there was a map | We infer that each parsed it, in one process | They hear of none |
| No attempt began in 47 s | The placement's rota searched all 28,800 visits for each move, which was 94% of the profile | While one seat fills, gains only fall, so candidates stay in sorted lists. The same rota takes 2.5 s |
| At 2,400 frames a second a keeper took 2.4 cores and 1.3 GB, and results were 15 to 30 s late. One follower got 24 in 47 s | By the profile, the view's lock was held nearly all the time, and a reader queued behind a thousand sources. The stand-ins also passed for full, so that every store got every record | Sources queue among themselves, a search no longer asks every source for its map, and the stand-ins have room |

After that, in three plays on 32 cores, a keeper took 2.6 to 2.8 cores and 0.5 GB at 2,400 frames a second. The median added wait was 1.19, 1.48 and 0.98 s, after 4 to 5 s in the first twenty seconds. One GET of the run took 214, 219 and 117 ms, and one of its catalog 102, 75 and 76.
With only the stand-ins mended, two plays had not reported when the 75 s allowed were over, and the third had a median of 0.75 s. So most of the gain was the stand-ins', and what the queue gains is not shown.

Machines that come or go together now have the series announced once a tick, and not once each.

**A start with a year of runs misses its 10 s by far.** We gave one view 20 such runs, in one process: 2.9 million entries. A form of their own, and sending a list of streams once, brought them from 494 to 163 MB, and decoding from 5.6 to 1.3 CPU seconds. Taking them in still costs 5.2 s under one lock, and 170 MB. By arithmetic 200 runs need 65 s and 1.7 GB of heap. A keeper would have to answer for live runs before it has heard the settled ones, which is not built.
