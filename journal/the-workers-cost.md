# What a worker costs

The mends of bugs 942 and 1086 had made workers [74% dearer](cost-of-the-redesigns.md). A frame's way through a worker had also never been made lean.

## Each change alone

A real cluster ran the whole job on three cores of a busy machine, with its workers started in this repository's root. The figures are milliseconds of CPU for each frame, from single runs, so only large differences count.
They include what four workers cost while idle.

| Change | Case | Worker | Program, with its launcher |
|---|---|---|---|
| Frames lie in memory that is used again, are hashed as they come, and are lent by `vmsplice` | 50 MB, resident C | 116 to 61 | 26 to 10 |
| | 50 MB, shared Go | 90 to 57 | 25 to 16 |
| | 50 MB, `cksum` | 136 to 71 | 42 to 29 |
| A process's open files are listed once a second at most, and an idle one is left alone | 4 kB, resident, under an overlay | 2.35 to 1.73 | |
| One look at `dir` serves all the tasks that were given out before it | 4 kB, shared, with a copy | 4.12 to 1.90 | |
| A `dir` that has had an overlay is not surveyed again, and a workspace is renewed once in place of twice | 4 kB, `wc` | 13.5 to 8.7 | |
| The launcher imports next to nothing, and so runs before most packages are initialised | 4 kB, `wc` | no change | 10.9 to 8.3 |

## Why not a memfd

A resident or shared program reads a pipe or a socket, so it would have had to change. With `vmsplice`, its own `read` makes the only copy. Shared memory also gets no huge pages on most machines.

Lent pages are the danger: a relay can pass them on without copying them. So memory is used again only when the program has answered, its pipe is empty, and the watch has seen no `splice` or the like. At first it was enough that its processes were gone, and a tester's slow service then read the next frame (bug 1582). Otherwise it is unmapped, which leaves the pages as they are.
Each program has its own memory. `program.Serve` cannot use a frame's memory again, since a function may keep it.

## Later changes

| Change | Gain |
|---|---|
| The small frames of one poll come in one request to each store | 0.61 to 0.56 ms a frame, with a shared program on saturated cores. That is one run each, and may be noise |
| Nothing is copied unasked of a large directory that is no program's `dir` | Copying and checking it was 14% of the workers' profile in steady.yaml. It was not timed alone |
| A namespace starts without a copy of the worker's page tables | `clone` was 16% of the worker's profile with a process for each frame. A start took 6.2 to 7.9 ms before, and 5.2 to 6.0 ms after, in separate series |
| A tracer that polls while stops come quickly | Built, never timed, and taken out again |

## All together, against f8cda1f

Each build ran three times, in turn, on 32 quiet cores. The new one also has other changes, to keepers, stores and the wire.

| | f8cda1f | 7647cc63 |
|---|---|---|
| Workers' CPU seconds in steady.yaml, cut to 12 s | 6.0, 6.1, 7.5 | 5.6, 5.8, 6.0 |
| `BenchmarkStart` with no sandbox, ms | 1.1, 1.1, 1.3 | 1.7, 1.8, 1.8 |
| The same in namespaces | 6.4, 6.7, 7.7 | 5.2, 5.5, 6.0 |
| A lone 4 kB frame from close to result, ms | 67, 71, 76 | 24, 25, 26 |
| **Workers' CPU in `bench` with 1,000 frames of 4 kB, ms a frame** | 2.1, 2.2, 2.4 | **7.1, 7.1, 7.4** |

So the sandbox and the watch add 3.7 ms to a start, and 4.2 ms of CPU. The benchmark flatters f8cda1f, since a test's binary initialises far fewer packages than the real one.

The last row is worse, and [was looked into later](cost-at-the-release.md). That run lasts a second, and up to 64 resident programs start within it. On four cores of another machine, one such run gave 0.86 ms, with a flat profile. Next, time ten times the frames, which tells the starts from the frames.

**What the watch costs.** A watched call, such as `lstat`, takes 95 to 113 µs on these virtual machines. ROOT makes about 630 as it starts, and Python two. A `find` over 155,000 files took 6 s in place of 0.3 on busy cores.
Mounts in place of stand-ins would need no such stops, but only in a namespace, and would be a third way to show a directory.
