# Outputs by the batch

**The problem.** Each small result made four calls of its own: the worker's put, and the keeper's read of the output, its take at the other site, and its question when the frame had closed. The attempt kept its slot until the put was synced. So a worker with 32 slots made about 300 results a second, and nothing was frequent enough to gather.

## What changed, in 05078205

| Change | Why |
|---|---|
| While results are frequent, an output of up to 16 KiB comes in the worker's report | The slot is free when the program has answered. The put and the read are gone |
| A keeper sends each store all its outputs in one `deposit`, to both sites at once | One write and one pair of syncs serve them all, and the two copies no longer wait for each other |
| A worker repeats such a report only after half a beat, or to another keeper | This answers the objection in [small frames](small-frames.md), that every poll would repeat the bytes. If worker and keeper both die, the task is done again |
| Commits, and the ledger's writes, gather for 2 ms for each task of the last batch, up to 25 ms | A nearby ledger answers so soon that nothing gathered by itself. The first after a pause waits for nothing |
| One call to each store gives the times at which a batch's frames closed | It was one call for each frame |
| A series' sets change once for all that a step claims or finds done | Two sites take alternate frames of a stream, so the sets are long, and each change copied them |
| An empty output directory is removed without being listed, and a Go program answers in one write | Fewer system calls |

Each output is refused, retried and committed alone. One that two deposits have not made safe goes to one store, and is copied from there as a large one is.
If no store takes it, workers go to the stores themselves for ten seconds, since their reports are what explains a stalled pass.

## What it gained

`bench` played the whole job with 10,000 frames of 4 kB, on tmpfs, three times in turn. It had five cores of a machine whose load was 75 to 160 on 32, so compare only neighbouring runs. The changes were not timed alone.

| CPU ms a frame | Its parent | 05078205 |
|---|---|---|
| Keepers | 1.20, 1.09, 0.80 | 0.67, 0.51, 0.44 |
| Ledger | 0.54, 0.48, 0.33 | 0.22, 0.13, 0.10 |
| Stores | 1.06, 0.93, 0.67 | 0.50, 0.37, 0.32 |
| Workers | 0.85, 0.74, 0.51 | 0.55, 0.44, 0.38 |
| Programs | 0.34, 0.31, 0.24 | 0.35, 0.28, 0.24 |
| **All, with buffer and sender** | **4.47, 3.98, 2.91** | **2.76, 2.15, 1.84** |
| Results a second | 871, 1,075, 1,553 | 1,351, 2,049, 2,373 |

**The aims were 0.3 ms, and at least under 1 ms. Both are missed.** Two drills of 500 frames a second with a dead store and a sag, one for each build, failed alike on those five cores, and say nothing about 10,000.

## What lost, and what is left

**Brief tasks taking turns in two processes** ([the patch](outputs-by-the-batch-brief-tasks.patch), for 05078205) was to keep those warm. In one pair of runs the programs fell from 0.27 to 0.20 ms, the workers rose from 0.43 to 0.47, and the sum was no lower.

**Sending a whole batch to one pair of stores** was not built. Outputs would leave their homes, which scatters every inventory. So with many stores, a deposit has few outputs.

A keeper's profile is now flat. These are what we would try next:

1. Lease brief tasks beyond a worker's slots. A batch of leases is still no larger than the free slots, which bounds both the rate and what a poll and a read can share.
2. With 240 streams and six keepers, a quarter of a keeper's time went to changing its view, and a ninth to the dispatcher's steps. Every keeper still hears of every frame.
3. A resident task still costs a new directory, a look at the build and a read of `/proc`. Each is a guard, and they are together about a fifth of a worker.
4. The collector is 13 to 18% of a keeper, whose heap is small.
