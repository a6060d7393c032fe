# What the redesigns cost

We compared f8cda1f with 4315f017, which has the new scheduler, standbys, runs in the ledger and the cluster's map. Each ran three times, in turn, on 32 cores that did nothing else. A cell is the median, and the range.

| | f8cda1f | 4315f017 |
|---|---|---|
| `bench`, 4 GB of 50 MB frames: CPU s/GB | 8.91 (8.77 to 10.52) | 9.31 (8.29 to 9.86) |
| Its rate over the floor's | 0.75 | 0.76 |
| `bench`, 3 GB of 1 MB frames: CPU s/GB | 12.69 (11.88 to 13.94) | 11.71 (11.57 to 12.96) |
| Its rate over the floor's | 1.01 (0.90 to 1.03) | 0.90 (0.86 to 0.95) |
| steady.yaml, cut to 30 s: CPU seconds of keepers | 42.5 (38.3 to 43.6) | 42.4 (41.8 to 43.2) |
| Of stores | 35.9 (32.5 to 38.2) | 35.5 (35.1 to 36.5) |
| Of the ledger | 26.1 (23.8 to 28.6) | 25.7 (25.6 to 27.2) |
| Of buffers | 8.1 (7.4 to 9.2) | 8.4 (8.3 to 8.5) |
| **Of workers** | 12.8 (11.7 to 15.2) | **22.2** (22.1 to 22.3) |

Frames' sizes varied, with `--size-sigma 0.3`. Only the workers are clearly dearer, and that is not from the redesigns, but from the mends of bugs 942 and 1086.
In a second series they took 21.2 s against 11.9. Started in an empty directory, which leaves `workdir` nothing to mirror, they took 16.0. Without `hold.go`'s periodic look at /proc as well, they took 13.1.
Neither is needed while a resident program is idle. That mend is not built.
