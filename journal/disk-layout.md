# The disk layout

**Problem.** One package must take 50 MB frames for almost no CPU, and tiny ones at 10,000 a second until there are ten million, and then
reopen in seconds. A buffer frees nearly all that it writes, around a few pinned frames, and needs that room back at once. And it must keep
writing loss records on a full disk. [docs/disk-format.md](../docs/disk-format.md) describes the result.

## Files against segments, direct against buffered
| | commit | |
|---|---|---|
| first | `e33ec72` | a file for each copy, described by its name; buffered; no index on disk; one rename and directory sync at a time |
| files, segments | `8eae9e9` | today's log and index, with a file for each copy or shared segments, all buffered or all direct (`LAYOUT=files-direct` and so on) |
| kept | `8eae9e9` | segments; buffered under 64 KiB and direct from there. The others were removed in `dbe7f33` |

`go test ./internal/disk -run xxx -bench 'Layout/^1MB$/store' -benchtime 500x`, with 4,000, 3,000, 500, 12 and 600 copies down the table (at most 1,000 for
*first*). A *store* only writes. A *buffer* also reads each copy twice and releases it. The mix is 69% under 8 KiB, 30% from 0.1 to 2.5 MB, and 1% of 50 MB.
Worst of three alternating runs, on ext4 without a journal.

**The machine was shared, and badly overloaded** (32 cores, load from 40 to 600), and the runs are short. Trust the CPU column by column to about
a half, and the rates only where they differ severalfold: *kept* runs the same code as *segments, buffered* at 4 KiB, and their worst rates are 5 times apart.
Above 1 MiB, *files* and *segments* are the same code too.

| CPU s/GB | first | files, buffered | files, direct | segments, buffered | segments, direct | kept |
|---|---|---|---|---|---|---|
| 4 KiB store | 617 | 705 | 928 | 30 | 70 | 45 |
| 64 KiB store | 27 | 55 | 69 | 5.5 | 4.5 | 4.9 |
| 1 MB store | 6.4 | 5.8 | 4.1 | 3.9 | 0.93 | 1.2 |
| 50 MB store | 1.6 | 3.5 | 1.0 | 3.6 | 0.80 | 0.92 |
| mix store | 6.0 | 6.0 | 3.1 | 3.1 | 1.9 | 2.2 |
| 4 KiB buffer | 1,115 | 961 | 1,116 | 67 | 224 | 79 |
| 64 KiB buffer | 49 | 67 | 47 | 8.7 | 10 | 12 |
| 1 MB buffer | 6.9 | 5.9 | 5.2 | 2.7 | 2.0 | 1.7 |
| 50 MB buffer | 4.0 | 1.9 | 1.6 | 2.3 | 1.5 | 1.7 |
| mix buffer | 8.6 | 4.4 | 4.3 | 2.8 | 3.8 | 3.2 |

| copies/s | first | files, buffered | files, direct | segments, buffered | segments, direct | kept |
|---|---|---|---|---|---|---|
| 4 KiB store | 390 | 539 | 424 | 2,468 | 1,035 | 532 |
| 64 KiB store | 98 | 219 | 201 | 370 | 2,991 | 2,068 |
| 1 MB store | 169 | 270 | 214 | 420 | 941 | 865 |
| 50 MB store | 15 | 5.5 | 24 | 6.2 | 24 | 20 |
| mix store | 172 | 228 | 261 | 281 | 275 | 358 |
| 4 KiB buffer | 70 | 283 | 244 | 1,472 | 315 | 374 |
| 64 KiB buffer | 57 | 154 | 150 | 421 | 1,304 | 1,306 |
| 1 MB buffer | 105 | 192 | 192 | 424 | 374 | 357 |
| 50 MB buffer | 5.0 | 4.1 | 6.6 | 8.0 | 8.5 | 4.8 |
| mix buffer | 72 | 197 | 273 | 234 | 185 | 165 |

Reopening took from 3 ms to 1.8 s and followed the machine's load more than the layout, so these runs do not rank it. *First* needed 20 ms for 1,000
copies and 97 ms for 8,000, and it grows with the number of copies; ten million were not tried.

Segments win up to 1 MB: the cheapest layout with files costs 3 to 14 times the CPU of the one kept. Direct wins from 1 MB, loses at 4 KiB (where it also pads every record), and ties at 64 KiB, so the line is
drawn there. The price: a log, an index and a reclaimer, some 3,000 lines where the first layout had 360, and small copies that `ls` cannot show.

## A wrong guess: direct I/O wins for a buffer too
It saves CPU, but the buffer's two reads of each frame then go to the device. In the two calmer runs, 50 MB frames went at 17 to 23 a second through the page
cache, and at 9 to 13 direct. Rather than give the CPU back, `c0121ff` leaves a fresh copy in the chunks that it was written from, up to 192 MiB, for two
seconds or until it is released. Those reads cost no copy and no second checksum. Buffer role, three alternating runs, load about 200:

| | CPU s/GB before | after | copies/s before | after | peak MiB before | after |
|---|---|---|---|---|---|---|
| 1 MB | 2.31, 2.09, 2.17 | 1.53, 1.34, 1.21 | 304, 307, 287 | 525, 379, 574 | 88 | 87 |
| 50 MB | 1.54, 1.53, 1.56 | 1.27, 1.26, 1.28 | 7.0, 6.4, 6.2 | 11.3, 7.8, 6.0 | 72 | 245 |
| mix | 2.56, 2.55, 2.71 | 2.04, 2.12, 2.23 | 268, 371, 163 | 351, 324, 280 | 96 | 184 |

The peaks include the benchmark's 50 MB of source data, and the CPU its copying, which was a quarter of the profile at 50 MB. With more than three 50 MB frames
in flight, only their beginnings fit.

## Why the index is not pebble
Pebble was not measured; it was ruled out on behaviour. It treats a failed write of its log or manifest as fatal, and opening it writes files, while a
buffer with a full disk must start, record its losses and delete. One flipped bit in its log or manifest can cost many keys. And the keys here are
dense frame numbers, so a table from `(series, n/64)` to a page needs no merging and no compaction: old pages die as records do.

A commit takes two syncs, data and then log. One would do if recovery searched the segments' tails for records, but marks, deletions and notes need
the log anyway, and one place that decides was easier to get right. That variant was not built.

## At size
Ten million copies of 64 bytes in 240 streams, from 512 writers, on the same overloaded machine:

| | |
|---|---|
| rate | 11,000 a second overall; 5,600 in the worst million, 22,000 in the best; 46 µs of CPU each |
| longest commit | 3.6 s; 0.2 s in the calmest million |
| memory | 170 MiB at one million, 218 MiB at ten |
| on disk | 2.3 GiB in 338 files |
| Open | 0.8 s, 65 MiB |
| Stat at random | 0.15 ms |
| DeleteRun | 78 s, 337 MiB |

That DeleteRun left 394 MiB behind, with pages waiting for a checkpoint that an idle disk never makes. It now ends with one (tested small, not run again at this size).
600 writers of 3 MB that stall for seconds, beside a 1 GB copy, peaked at 247 MiB when the pool had 160 chunks; it has 256 now.

Not measured: millions of *large* copies. Each is a file in one directory and a count in the snapshot, so Open and checkpoints grow with them.

## How it was tested
A filesystem in memory forgets any part of what was not synced. The tests crash at every step, fail every step, flip bits all through a small disk, and race the disk against
a map. Then twelve safeguards were taken out, one at a time (each sync, the rule that a failed sync stays failed, and so on). Ten were caught. The directory sync at Open
and the keeping of a failed batch's records were not, and got tests (`aff4e63`). One test found that an open segment could keep a megabyte of garbage for ever;
segments are now also sealed when they are half garbage. On a loop-mounted ext4 under load, eight power cuts, and then a full disk with a restart on it, lost none of 2,472
acknowledged copies.
