# Handing a frame to its program

**The problem.** [The worker already lent its pages](the-workers-cost.md) to a resident program's pipe. Three costs were left.
A process that is started for one frame got a second copy, so a 2 GB frame took 4 GB in the worker. A resident program's 2 GB frame stayed in the worker's memory for its task, and 15 s more.
And both libraries read each frame into new memory, which cost about as much again as the read.

All figures are from three cores of a busy virtual machine.

## Where a frame waits

A program must not get a byte before the frame's checksum has held, so all of the frame must wait somewhere. The only choice is where.

| Option | Verdict |
|---|---|
| Stream it, and hold back the last byte until the checksum has held | Refused. The program would have had unchecked bytes, and a store that dies half way would cost a resident process its life |
| Fetch it twice: once to check it and note the sums of its blocks, and once to stream it | Not built. It doubles the store's work, and has the same trouble with a store that dies |
| Let the program map memory that the worker uses again | Refused. It could change the next frame, or read it |
| One memfd that is used again | Refused, since a program can keep the descriptor |
| A new memfd, into which the frame is fetched | **Chosen for a process that is started for one frame.** It is that process's standard input |
| A file without a name on the scratch disk | **Chosen from 256 MiB.** It is standard input itself, or is spliced to the pipe or socket. The kernel can take its pages back |

`BenchmarkHandOver`, one run of six frames each, from the first byte in the worker to the program's answer:

| | In memory | On the scratch disk (ext4) |
|---|---|---|
| 256 MiB, a process for the frame | 274 ms | 158 ms |
| 256 MiB, resident Python | 180 ms | 233 ms |

Fetching straight into the memfd saves memory, and next to no time: 53 ms for 50 MB, against 58 ms in `BenchmarkFrameOnStandardInput`, which takes the old way. We had guessed a third. We did not profile it; the memfd's small pages are the likely cost.
So the disk is quicker than the memfd, and might serve all sizes. It does not, because scratch may be a network filesystem, and a task that lasts 30 s has its frame written out.

On a real cluster, `md5sum` gave the right sum of a 400 MB frame, and no worker's resident memory passed 58 MB.

The disk must not make a task fail that used to succeed. So a frame takes at most half of the free room, and once a task has lacked room, that worker keeps all frames in memory again. A scratch on `tmpfs` gains nothing.

## The libraries

A function may keep its frame, so neither library can simply use one buffer again. These are CPU seconds a GB, to read frames of 25 to 75 MB from a file in memory.

| Go | s/GB |
|---|---|
| `make`, as before | 0.54, 0.60, 0.61 |
| `make`, and huge pages | 0.51 |
| Memory that is not cleared | 0.45, 0.47 |
| **Not cleared, and huge pages** | **0.35, 0.36** |
| One buffer for all frames, which is unsafe | 0.33, 0.36, 0.40 |

So the collector can do the reusing, and it knows when that is safe. A finalizer with a forced collection, and a method by which a function gives its frame back, were not needed.
Frames of 1 MB gain nothing: 0.7 to 0.9 s/GB, where one buffer would take 0.25.

| Python | Uneven | All of 50 MB |
|---|---|---|
| `read`, as before | 0.88 | 0.86 |
| **Into the last frame's `bytes`, through a `BytesIO`** | **0.49** | **0.32** |

`task.data` stays a `bytes`. A `BytesIO` writes in place only if nothing else refers to its bytes, so safety does not rest on our own look at the reference count.
The trap is that `bytes` remember their hash, and only a change of size clears it. A frame of the same size as the last would then be missed in a set. So the memory is always made a byte too long, and cut back.
Frames of 1 MB gain nothing, since `malloc` reuses those. Nor does a shared program, which forks for each task.
