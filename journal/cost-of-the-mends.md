# What the mends since 0.1.0 cost together

`butterfly-lab bench` was run three times at `e0665cf3`, in turn with `cc2766bd`, on 32 cores that ran nothing else. Each cell is the median and the range, for the whole job.

| | cc2766bd | e0665cf3 |
|---|---|---|
| 50 MB frames, a resident program: CPU in s/GB | 10.1 (9.7 to 12.0) | 10.2 (10.1 to 10.4) |
| The same: a lone frame's delay in ms | 188 (160 to 208) | 192 (188 to 210) |
| 50 MB frames, `--process-each`: CPU in s/GB | 9.8 (9.5 to 9.8) | 10.1 (9.5 to 11.3) |
| The same: a lone frame's delay in ms | 212 (199 to 219) | 229 (226 to 262) |
| 10,000 frames of 4 kB: CPU in ms for each | 6.4 (6.2 to 7.3) | 6.7 (6.3 to 7.1) |
| The same: a lone frame's delay in ms | 31 (28 to 32) | 29 (29 to 30) |

Only the figures for one process a frame lie outside the earlier range. Such a program now gets a copy of its frame that it can seek in (bug 2115).
The bench does not use the shipped senders or Python's `serve`, and their mends were not timed. Nor were any mends after that commit.

In one-machine.yaml, played twice for each build and all at once, `bda09b1f` had the same waits as `cc2766bd`. Its keepers took 138 s of CPU for 128, and its stores 174 s for 166.
That drill also failed once at `bda09b1f`, beside other work, while the machine stalled its disks 102 times. Frames were then saved late.

## With the program's view

`9d79d1e5` was timed in the same way, with 2 GB, 600 MB and 40 MB of frames.

| | cc2766bd | 9d79d1e5 |
|---|---|---|
| 50 MB frames, a resident program: CPU in s/GB | 10.3 (9.8 to 15.7) | 9.8 (9.5 to 10.5) |
| The same: a lone frame's delay in ms | 198 (180 to 206) | 176 (175 to 189) |
| 1 MB frames, `--process-each`: CPU in ms for each | 34.8 (31.9 to 43.4) | 37.7 (37.4 to 42.2) |
| The same: the worker's part, in s/GB | 9.2 (7.8 to 14.5) | 12.5 (12.3 to 15.7) |
| The same: a lone frame's delay in ms | 47 (46 to 49) | 46 (45 to 47) |
| 4 kB frames: CPU in ms for each | 6.3 (5.8 to 6.5) | 5.9 (5.7 to 6.7) |
| The same: a lone frame's delay in ms | 33 (30 to 34) | 28 (28 to 32) |

So a process with no `dir` costs about 3 ms more, which lies within the earlier range. That program is `cksum`, which opens few paths. [The view's entry](the-programs-view.md) has the cost of one that opens many.

## After the last mends

`488b4967` was timed in the same way.

| | cc2766bd | 488b4967 |
|---|---|---|
| 50 MB frames, a resident program: CPU in s/GB | 12.6 (12.0 to 17.9) | 11.8 (11.1 to 13.6) |
| The same: a lone frame's delay in ms | 225 (199 to 270) | 236 (213 to 256) |
| 1 MB frames, `--process-each`: CPU in ms for each | 42.6 (41.8 to 49.4) | 61.8 (53.8 to 85.5) |
| The same: the worker's part, in s/GB | 13.7 (10.5 to 14.9) | 24.5 (19.7 to 37.4) |
| The same: a lone frame's delay in ms | 51 (46 to 56) | 59 (58 to 61) |
| 4 kB frames: CPU in ms for each | 8.4 (8.1 to 9.3) | 7.7 (7.5 to 8.6) |
| The same: a lone frame's delay in ms | 34 (33 to 38) | 37 (33 to 37) |

A process for each frame now costs about 19 ms more CPU, which is outside the earlier range. We did not trace that to single mends. Since `9d79d1e5`, such a process has gained mounts over its neighbours' directories, and more stops of its watch.
Copying alone, without the processing, stayed within the earlier ranges or close to them at `92f0daef`: 6.9 s/GB against 7.2 with 50 MB frames, and 1.38 ms against 1.47 for a frame of 4 kB.

## With declared programs and the rules for slow machines

`558a9ffc` was timed in turn with `8af883bb`, with 2 GB, 300 MB and 24 MB of frames. Each cell has all three runs, in order. In the third, the host kept the new build's processors waiting for 100 s, and the old one's for 11.

| | 8af883bb | 558a9ffc |
|---|---|---|
| 50 MB frames: CPU for copying, in s/GB | 7.9, 6.9, 7.8 | 7.2, 6.5, 7.6 |
| The same, for the whole job | 15.7, 9.9, 10.6 | 10.7, 9.9, 11.3 |
| The same: a lone frame's delay in ms | 184, 175, 213 | 190, 181, 238 |
| 1 MB frames, `--process-each`: CPU in ms for each | 51, 49, 76 | 35, 36, 117 |
| 4 kB frames: CPU in ms for each | 6.4, 6.1, 7.3 | **7.4, 7.9, 7.3** |

A process for each frame costs about 14 ms less in the two quiet runs. **A small frame costs about 1 ms more,** which we did not trace. Copying alone takes 0.1 to 0.25 ms of that, and a resident task now has a directory made and removed for it.
