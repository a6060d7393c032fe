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
