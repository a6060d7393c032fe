# The keeper's view has one owner

## The problem

The view's lock was taken in 13 packages, and whatever a reader asked was worked out under it. Bug 5021 showed the cost: a dashboard on a past run with many gaps held up the live run.
Its quadratic step had been mended, but the rest was still done under the lock. Eight loops also went through every run twice a second, so an idle keeper cost more with each run that it had ever seen.

Three of the four aims had no benchmark. We added `BenchmarkGaps`, `BenchmarkIdle` and `BenchmarkStart` to lab/load, and gave the year's runs their records in the ledger, so that a start no longer includes a migration.

## Figures

Each play had four cores of a busy machine for all its processes, and each figure is one play. "Before" is 16261beb with the new benchmarks. "After" has that day's other changes too.

| | Aim | Before | After |
|---|---|---|---|
| Worst wait for the live catalog, while a dashboard shows 504,000 gaps | | 239 ms | 15 and 23 ms, in two plays |
| Worst added wait of a live result then, less that with no reader | 50 ms | 111 ms | **190 ms** |
| The same, while the run's catalog is read | 50 ms | none | **166 ms** |
| The same, for its summary, pass or a frame's story, or the status | 50 ms | up to 716 ms | up to 32 ms |
| p99 of 900 readers, 200 runs of 240 streams: any frame | 100 ms | 83 ms | 39 ms |
| Any run's catalog | 100 ms | 549 ms | **109 ms** |
| The live catalog, with a sag's gaps | 100 ms | 275 ms | **291 ms** |
| While Corbel goes; returns; restarts all its stores | 100 ms | 1,015; 1,036; 1,613 ms | **314; 141; 694 ms** |
| A restart with those runs | | 27.9 s, 679 MiB | 8.5 s, 518 MiB |
| Peak memory in that play | | 1,049 MiB | 1,405 MiB |
| A restart with 20 runs of 2,400 streams | 10 s for 200 | 50 s, 846 MiB | not played |
| An idle keeper with 20,000 runs, and with ten | the same | 1.47 and 0.011 cores | **0.043** and 0.009 |
| Both keepers at 240 frames a second, in two pairs of plays | no dearer | 0.80 and 0.94 cores | **0.85 and 1.01** |

The results' waits are the least sure. The play before had its ledger on a shared disk, and so did another play after, in which results waited 1.6 s with no reader at all. The one in the table had it in memory.
What still delays results beside the two large answers is not known. It is not the lock, or the live catalog would show it. We suspect the 0.5 to 1.4 s of processor that each takes, with its garbage.

In the last row the ledger and the stand-ins cost 3 to 7% more as well, so not all of the 7% need be the snapshots'. We did not separate that.
The live catalog's p99 is that of a rest of up to 250 ms between two encodings, which we left. We infer that most of what an idle keeper still costs is the collector's, in 1.4 GB, but took no last profile. Nor did we find what takes 70 kB a run, as it did before.

## The design

**A snapshot is the view's own code on frozen data.** The questions about one run became methods of `catalog.Facts`, which the view embeds. A snapshot is a `Facts` of one run, so readers and the owner cannot come to differ.
It shares each series' state with the view, which copies that state before it next changes it. Summaries are worked out by whoever first asks, with no lock, and the view gains from that too.
A snapshot is made when a reader asks, and kept until the run changes. So an answer is as fresh as it was under the lock, and no promise had to be argued again.
Machines are copied only when one comes, goes, or changes its map, and not at each of their answers.

Every scene of the catalog's tests now takes snapshots at each step, and checks later that they still say what the view did.

**One version** covers a run's frames, record, passes and results. It replaced three ways of marking a run as changed.

**A queue for each loop.** The view lists the runs that have changed, and that list is handed to all queues when one is read, so a frame pays nothing for them. A loop asks to see a run again while its work is unfinished.
The ledger's mirror likewise lists the passes that have anything to pack or ship.

**The lock is private.** `Inspect` remains for questions about runs and machines at one moment. The ready tasks and repair's plans still run under the lock, as listeners.

**Conditions.** Records and controls were already swapped on their versions. A redo that nobody asked for was not: it could begin after its pass had been paused at another keeper. It now names that control's version.

| Change | Its own gain |
|---|---|
| Snapshots | The first row above |
| Queues, in the loops, the mirror and the health check | Idle: from 1.47 cores to 0.13, over 10 s |
| The census lists stalled passes, and not all | That was 0.043 cores, and 91% of the idle profile |
| Debts from snapshots, a kept list of streams, and no snapshots or lists of streams while a keeper starts | p99 of any catalog from 243 to 109 ms, and while Corbel returns from 769 to 141. A restart from 13 CPU s to 10. The earlier play was being profiled |

We did not find out which change made a start three times as quick.

## Options that were not built

| Option | Why not |
|---|---|
| Publish a snapshot at every change | Every frame would pay, with or without a reader, and a reader would see an older state than a peer has just confirmed |
| A separate type with all answers worked out | The owner would do the readers' work, and the rules would exist twice |
| One loop for all rules | Choosing a calibration or restoring an output can wait long for a copy, and would hold up the others |
| Weak pointers to snapshots, to save memory | The collector would decide when one is made, and a seed must decide everything in the simulation |
| Hear settled runs after the live ones (bug 3127) | Until then no loss, repair, eviction or drain may rest on a store's answer. That is a change of the protocol, and of every rule that reads `Asked` |
| One migration at start | What is left of earlier formats is mostly what old runs mean, such as `JoinersOweAll`, and rewriting that needs the stores' answers. Only the allowance for stores that know no digests went |

## What went wrong

- **The keeper is longer,** by about 540 lines. The snapshot, the queue and the survey are new, and the loops lost little.
- The first survey for the status made its readers wait in line, each for a fresh summary of the live run. They now share one that began after they asked.
- A loop took snapshots of all runs while the keeper was starting, so that the view copied each series again and again: 1.2 s of a start.
- We watched an idle keeper for 10 s, and twice got 0.11 to 0.13 cores where a profile of the next 10 s showed 0.05. The benchmark now watches for the collector's whole period.
- The simulation's `a_full_store_holds_the_window.json` failed at one commit on the way, with a result 2 s later than allowed, on stores that were overloaded. It has [little margin](bugs/bug-1200-small-frames-hide-a-full-network.md). Sixteen other seeds of it passed at that commit, and before these changes. We changed nothing for it, and it passed at the later commits that we played.
