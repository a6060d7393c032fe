# A store uses all of its disks at once

**Problem.** Sites buy spinning disks by the dozen. We gave one store four disks, each capped at 150 MB/s and 150 operations a second, and it took 0.11 GB/s: less than one of them.
An independent review had also seen one slow disk make a frame for a sound one wait 47 s. There were three causes.

1. The goroutine that read a connection also wrote its pieces, so every copy on that connection went at the pace of the slowest disk.
2. Each 64 frames of a stream drew the same disk, however busy it was. A disk was passed over only once a single write took a second.
3. Every write was 1 MiB, so a frame of 50 MB cost about 57 operations.

**What we tried.** [scripts/capped-disks](../scripts/capped-disks) makes the disks, as ext4 on loop devices in memory. The first three rows are single runs on a busy machine.

| | Four disks, of 0.60 GB/s | One disk of 150 MB/s and one of 12, of 0.16 |
|---|---|---|
| Before | 0.11 | 0.04 if the stream drew the slow disk; 0.11 if it did not |
| Each copy writes for itself, and a disk with 32 MiB more to write than another is passed over | 0.39 | 0.07 |
| A disk is passed over by the time that it would need, from the rate of its recent writes | 0.41 | 0.11 |
| **The same, with writes of up to 10 MiB** (quiet machine, three runs alternating with the first row) | **0.50, 0.50, 0.46** | 0.10, 0.08, 0.14 |

Counting bytes lost because it gives a slow disk as many copies as a quick one. It is `4408ea72`, and `d2b10d48` replaces it.
Four disks now reach 77 to 83% of their sum, where the aim was 80%, and their store's memory is 426 to 500 MB. Plain `dd` gets only 78 MB/s from one of these disks, since the loop device splits its writes.

In [a drill](../scenarios/slow-disk.yaml) with one of each store's two disks at 12 MB/s, the bytes that were at only one site peaked at 2.5 GB before and at 261 MB after. Each is one play.

On a plain disk nothing was gained. CPU seconds a GB, in the same alternating runs:

| | Before | After |
|---|---|---|
| 50 MB frames | 8.5, 8.6, 9.4 | 9.0, 11.5, 8.6 |
| 1 MB frames | 12.2, 12.7, 12.5 | 12.6, 12.8, 11.7 |

The host was short of CPU during the run that gave 11.5.

An independent review found that three copies on one slow disk of two stopped all copies behind them, since the limit on waiting copies did not ask whose disk they waited for.
A disk now counts for at most two. That was shown on the queue alone, and the figures above are from before it.

**What it misses.**

- The second column is no better than a lucky draw was. Those runs last about 15 s, and we think that the copies which the slow disk was given before it had shown its rate decide them.
- The memory for pieces is shared. Those that were in flight when a disk turned slow can fill it, and all copies then wait for that disk to take some.
- The caps are on writes, and no head has to move. No real spinning disk was tried, and no more than four disks.
- Reads are still of 1 MiB, and a store still reads more than the 0.1 bytes for each byte written that was the aim ([recent copies](recent-copies.md)).
- Under load a disk's frames are no longer a few ranges, which costs memory in its index. That was not measured over a whole run.

## Beside earlier versions

CPU seconds a GB on a plain disk, with frames of uneven size. Each pair is three alternating runs on one quiet machine, of the version named and of the code with these changes, tasks and the archive.

| Against | 50 MB: then | now | 1 MB: then | now |
|---|---|---|---|---|
| the baseline, `9644c20` | 9.4, 9.4, 9.1 | 8.5, 8.3, 8.9 | 16.2, 16.6, 16.4 | 12.5, 13.3, 11.9 |
| `58c55f6`, the cheapest | 7.7, 7.6, 7.4 | **9.1, 8.6, 8.6** | 11.6, 11.6, 11.5 | **13.0, 12.4, 12.0** |
| `04ddb46` | 13.0, 11.1, 11.2 | 8.4, 8.6, 9.2 | 17.9, 16.4, 19.2 | 13.0, 13.0, 14.6 |

The aim was to cost no more than `58c55f6`. It is missed by 14% and 7%. With 50 MB frames the difference is in the buffer, at 3.9 s against 3.1.
