# The main job's cost at release 0.1.0

We ran f8cda1f and 7a32259a three times each, in turn, on 32 cores that did nothing else. A cell is the median, and the range. The host had other tenants.
f8cda1f's `bench` has no whole job, so it was given today's lab/bench without overload, internal/bytesize and cmd/butterfly-lab/bench.go.

| | f8cda1f | 7a32259a | Aim |
|---|---|---|---|
| 50 frames of 50 MB: the whole job, CPU s/GB | 15.0 (14.9 to 22.1) | 10.9 (10.5 to 16.7) | 7.5. The floor took 8.4 to 10.2 |
| Copying alone | 9.1 (8.8 to 10.0) | 7.6 (7.2 to 8.3) | |
| A lone frame from close to result, ms | 259 (245 to 297) | 211 (205 to 334) | 150 |
| 1,500 frames of 1 MB: the whole job, CPU s/GB | 30.8 (28.7 to 35.0) | 24.4 (23.3 to 32.8) | |
| Copying alone | 12.7 (11.6 to 13.0) | 10.8 (9.8 to 13.9) | |
| A lone frame, ms | 86 (80 to 88) | 40 (36 to 70) | |
| 5,000 frames of 4 kB: the whole job, CPU ms a frame | 10.0 (8.9 to 10.2) | 8.1 (7.2 to 11.2) | 2 |
| **Of that, the workers** | 1.7 (1.5 to 1.7) | **2.6** (2.2 to 2.6) | |
| Copying alone | 3.6 (3.3 to 3.8) | 1.7 (1.6 to 2.1) | |
| A lone frame, ms | 71 (70 to 80) | 30 (27 to 40) | |
| steady.yaml, cut to 20 s: **median added wait,** s | 0.73 (0.70 to 0.81) | **0.80** (0.73 to 0.82) | 0.5 |
| CPU seconds of keepers and ledger | 56.8 (50.8 to 73.8) | 21.4 (20.6 to 25.5) | 11.4 |
| Of workers | 10.8 (9.7 to 13.7) | 9.0 (9.0 to 10.5) | |
| `send --records` of 2 GB from a pipe, s | 7.2 (5.4 to 8.6) | 2.0 (1.9 to 2.1) | |

## The workers' 7 ms for a small frame

[That figure](the-workers-cost.md) came from 1,000 frames, within which up to 64 resident programs start. An earlier series, with 84cdb799, told the two apart. These are the workers' ms a frame.

| Frames | f8cda1f | 84cdb799 |
|---|---|---|
| 1,000 | 2.1, 2.4, 3.6 | 2.4, 2.4, 7.2 |
| 10,000 | 1.3, 1.3, 2.6 | 1.4, 1.4, 2.6 |

Each build's worst came in the one run in which the host kept its processors waiting for minutes in all. So the 7 ms needs a short run, and came with a busy host.
The 2.6 ms above is later, and is not traced. Workers had meanwhile begun to collect logs and output files, and the run was half as long. On three cores with disks in memory they took 0.6 ms, with a flat profile.

## A second reading of the memory that is used again

We read the disk's windows, pieces, recent copies and grouped writes, the buffer's heads, the wire's batches and the worker's `handover` for a use after release, and found none.
`internal/thrift` keeps no memory: it sets the timer slack and the number of processors.

A new profile at 50 MB again had AES and copies at its top, as in [the cost of a byte](cost-of-a-byte.md). We tried no further change, since the floor itself costs more than the aim.
