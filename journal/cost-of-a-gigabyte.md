# The cost of a gigabyte

**Problem.** The baseline cost 1.55 times the [floor](bench-floor.md)'s CPU with 50 MB frames and 2.04 times with 1 MB, at 0.61 and 0.74 of its rate.
The aims were 1.3, 1.6 and 0.8. We reached 1.23 and 1.43, at **0.78** and 1.00. [The tables](#the-first-versions-tables) are below.

Unless said otherwise, figures are ratios to the floor of the same run, on an idle 32-core virtual machine, 2.5 GB a run.

## 1. A system call for every TLS record
`crypto/tls` reads and writes 16 KiB at a time. [`wire/batch`](../internal/transport/wire/batch) lies under it and moves 256 KiB, as the floor does (`98c8c40`).
Together with the next item, and the [memory for fresh frames](disk-layout.md) and a new gate, which came after the baseline:

| CPU | baseline | `4de8d9c` |
|---|---|---|
| 50 MB | 1.57, 1.46, 1.53 | 1.42, 1.32, 1.34 |
| 1 MB | 1.98, 2.03, 2.18 | 1.47, 1.46, 1.48 |

Batching was not measured alone. A batch is flushed before its writer goes on, so nothing waits on a timer.

## 2. A heap too small for its collector
Frames' bytes lie outside Go's heap, so the heap is tiny and was collected very often, which empties every `sync.Pool`: a buffer allocated 182 MB of
"pooled" batches while it moved 2 GB. With 1 MB frames, 16 MiB of untouched ballast gave 1.51, 1.39, 1.41, against 1.48, 1.47, 1.54 without. That is about 5%, and the ranges overlap.

## 3. The buffer read its frames back
With 50 MB frames the rate was still 0.69. Eight uploads shared the disk and ended together, more than memory could keep. Of 5 GB sent to the sites, 3.0 GB came from the
disk (`/proc/PID/io`), the same disk that all three copies were written to. Any cache hits only as often as it is large beside the frames in the buffer, so
the cure is fewer frames there: [large uploads take turns](../internal/buffer/turns.go) (`d06d96d`). Reads fell to 0.24 GB with three turns and to nothing with two.

| 50 MB, 384 MiB of chunks | CPU | rate |
|---|---|---|
| no turns | 1.28, 1.26, 1.34 | 0.66, 0.68, 0.66 |
| **three turns** | 1.18, 1.17, 1.16 | 1.15, 0.95, 0.88 |
| no turns, writes not overlapped | 1.21, 1.32, 1.37 | 0.62, 0.54, 0.58 |
| three turns, the same | 1.17, 1.15, 1.19 | 0.81, 0.83, 0.74 |
| four turns, the same | 1.19, 1.21, 1.22 | 0.67, 0.75, 0.61 |

*Not overlapped* is `disk.Writer.spill` without its `go`. With 320 MiB, three turns gave rates of 0.92, 1.00, 0.88, 0.87 and two gave 0.87, 0.94, 0.98, 0.88: no difference.
Three stayed, because a buffer with three streams then never makes a frame wait. **The price:** a fourth large upload waits up to a second if three others are slow.
The gain is for a saturated buffer; one that takes 150 MB/s has no queue to order.

## 4. Memory against rate
More chunks mean fewer reads, but a buffer in debt has hundreds of connections as well. We paused both stores, sent from 32 senders, and resumed
the stores three quarters of the way. Peak MiB, one run each, on a busy machine:

| frames | buffer, 352 chunks | buffer, **320** | store, **320** |
|---|---|---|---|
| 20,000 of 64 kB | | 187 | 159 |
| 6,000 of 300 kB | 492 | 464 | 253 |
| 2,400 of 1 MB | 506 | 469 | 347 |
| 480 of 5 MB | 482 | 454 | 221 |
| 48 of 50 MB | 435 | 414 | 114 |

The rate at 50 MB was 0.88 to 1.15 with 384 chunks, 0.79 to 1.00 with 320, and 0.68 to 0.83 with 288. We kept 320. Chunks and batches have fixed bounds; the heap has none.
Not measured: a debt of millions of frames at the same time as large ones, where the index could take the remaining 40 MiB, and a store with hundreds of slow readers.

## Wrong guesses
- *The lock in the store's meter, the watchdog and `custody.Step`'s scans.* All mutexes together were 2 to 5% of a store's profile, and at 1 MB `Step` was not among the buffer's 150 costliest functions. They are unchanged.
- *A goroutine for each MiB written costs wake-ups.* Without it the CPU was the same and the rate a seventh lower.
- *A busy machine will do for ratios.* It gave 0.97 for code that cost 1.28 on an idle one.
- *A pool bounds memory.* A write to a slow peer keeps its batch, so at most 64 are lent (`f0fdf1e`).

## What is still missed
- **The rate with 50 MB frames: 0.83, 0.77, 0.78, against 0.8.** Seven earlier runs with the same constants gave 0.79 to 1.00, when the disk was faster (floor at 0.83 to 1.00 GB/s, not 0.59 to 0.89)
  and the runs half as long. We report the last. The floor forwards each MiB as it arrives, while Butterfly offers a frame only once it is durable, and memory holds six such frames. We believe that the reads
  return when the sites fall further behind than that, but did not count them in those runs. Letting stores fetch a frame that is still arriving would end this. It was not built.
- **NATS with two copies is a quarter cheaper at 1 MB** (8.2 CPU s/GB against 10.8), and level at 50 MB. The floor for three copies is 7.6, so little short of dropping the buffer's copy could close that.
- **Frames of 64 kB cost 4.5 times the floor**, about 4 ms each: five requests, and up to seven syncs. No one item leads the profile. Taking many frames in one `Take` would be the next step.

## The first version's tables

Their floor was slacker than today's.
CPU seconds of all processes, the sender's included, for each GB of frames, with TLS 1.3 (AES-128-GCM), checksums and syncs.
Median (worst) of three alternating runs, on an otherwise idle virtual machine: 32 AMD EPYC cores, one disk under all copies, loopback.
The host had other tenants, and the floor's own rate ranged from 0.59 to 1.04 GB/s with 50 MB frames, so ratios carry further than seconds.

| 50 MB frames | CPU s/GB | over the floor | GB/s | over the floor | peak MiB |
|---|---|---|---|---|---|
| *aim* | | *at most 1.3* | | *at least 0.8* | *512* |
| the floor | 6.9 (7.1) | | 0.66 (0.59) | | |
| Butterfly, baseline `9644c20` | 9.5 (10.5) | 1.55 (1.57) | 0.46 (0.40) | 0.61 (0.59) | 70 |
| **Butterfly, `c6f6261`** | **8.4 (8.8)** | **1.23 (1.23)** | 0.51 (0.46) | **0.78 (0.77), a miss** | 351 |
| NATS JetStream, 3 copies | 15.6 (15.8) | | 0.49 (0.44) | | |
| XRootD, 3 copies | 19.4 (19.5) | | 0.47 (0.46) | | |
| NATS JetStream, 2 copies | 8.7 (10.8) | | 0.76 (0.55) | | |
| XRootD, 2 copies | 12.1 (12.5) | | 0.66 (0.57) | | |

| 1 MB frames | CPU s/GB | over the floor | GB/s | over the floor | peak MiB |
|---|---|---|---|---|---|
| *aim* | | *at most 1.6* | | *at least 0.8* | *512* |
| the floor | 7.6 (8.4) | | 0.44 (0.38) | | |
| Butterfly, baseline `9644c20` | 14.0 (15.7) | 2.04 (2.09) | 0.37 (0.32) | 0.74 (0.71) | 94 |
| **Butterfly, `c6f6261`** | **10.8 (12.2)** | **1.43 (1.45)** | 0.46 (0.38) | **1.00 (1.00)** | 386 |
| NATS JetStream, 3 copies | 12.4 (14.3) | | 0.49 (0.42) | | |
| XRootD, 3 copies | 22.3 (24.0) | | 0.30 (0.28) | | |
| NATS JetStream, 2 copies | 8.2 (9.5) | | 0.63 (0.53) | | |
| XRootD, 2 copies | 14.5 (16.2) | | 0.36 (0.32) | | |

Each ratio is to the [floor](bench-floor.md) of its own run; the floor's row is from the runs of `c6f6261`. Memory is the highest that a buffer or a store reached.

**Butterfly makes three copies**, the buffer's and one at each site, over three hops. With as many, both peers cost more. With only the two copies
that last, XRootD still costs more; NATS costs about the same with 50 MB frames, and **a quarter less with 1 MB frames**. With a third
less to write, NATS is then faster at both sizes, and XRootD at 50 MB.

With uneven frames (`--size-sigma 0.3`), the baseline against `ef09bfe`, again three alternating runs:

| | 50 MB: CPU s/GB | over the floor | rate over the floor | 1 MB: CPU s/GB | over the floor | rate over the floor |
|---|---|---|---|---|---|---|
| baseline | 9.5 (10.0) | 1.52 (1.54) | 0.64 (0.59) | 15.7 (15.9) | 2.18 (2.19) | 0.71 (0.69) |
| `ef09bfe` | 7.7 (8.0) | 1.19 (1.20) | 0.86 (0.84) | 10.9 (11.4) | 1.55 (**1.61, a miss**) | 0.93 (0.87) |

The same, around the change by which a buffer [writes down what is saved](catalog.md):

| | 50 MB: CPU s/GB | over the floor | rate over the floor | 1 MB: CPU s/GB | over the floor | rate over the floor |
|---|---|---|---|---|---|---|
| `bfa2b3d` | 7.7 (7.8) | 1.22 (1.23) | 0.81 (**0.79, a miss**) | 10.9 (10.9) | 1.57 (1.59) | 0.92 (0.89) |
| `2e1fa40` | 7.5 (7.6) | 1.18 (1.22) | 0.83 (0.80) | 10.9 (11.6) | **1.63 (1.66), a miss** | 0.93 (0.86) |

One run each at the extremes: 1 GB frames cost 1.14 times the floor, in 342 MiB. Frames of 64 kB cost 4.5 times the floor at half its rate, in 113 MiB.
