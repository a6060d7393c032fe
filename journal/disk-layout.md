# The disk layout

**Problem.** One package must take 50 MB frames for almost no CPU, and tiny ones at 10,000 a second until there are ten million, and then
reopen in seconds. A buffer frees nearly all that it writes, around a few pinned frames, and needs that room back at once. And it must keep
writing loss records on a full disk. [docs/formats.md](../docs/formats.md) describes the result.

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

## Format 3, byte by byte

This is the detail behind [docs/formats.md](../docs/formats.md).

### Words
| | |
|---|---|
| copy | a frame or an output on this machine, identified by its key and its checksum |
| record | a copy's bytes and then its trailer, in a data file |
| segment | a data file that several records share |
| change | one line of the log: put, mark, delete, drop, suspect, load, notes, take back, dismiss or recall |
| suspect | a copy that failed verification, and whose record is kept in case it was the read that was wrong |
| page | the index's entries for 64 consecutive frames of one series |
| snapshot | the holdings, the notes, the place of each page, and the number of live things in each data file |
| note | a named value of the owner's, such as a loss record or a backup of the ledger |

### Invariants
1. Bytes are durable, with their file's name, before the log names them.
2. A change is durable before any call shows it.
3. Room is given back only once no durable log can name it, and never just because the log is silent about it. No record is overwritten with another.
4. No lock that a read needs is held while the disk writes.

So a commit is: write the record, sync its file, append a put to the log, sync the log. Writers that arrive together share both syncs.

### Envelopes
Everything but a copy's own bytes is CBOR (structures as arrays, but for the snapshot) in an envelope. Numbers in the header are little-endian.

| bytes | header field |
|---|---|
| 4 | `b7 66 6c`, and the format: `03` (format 1 had `79`) |
| 4 | length of the payload |
| 8 | XXH3-64 of the payload |
| 8 | the first 8 bytes of the SHA-256 of: the disk's secret, the 16 bytes above, the file's number (8 bytes; 0 for the log) and the envelope's offset (8 bytes) |

The **secret** is 16 random bytes that never leave the disk. Open searches data files for trailers, so without it the bytes of a frame, an output or
an upload could pass for records. The envelope at the very start of the log is the one that needs no secret: its last field is the XXH3-64 of the other three things.
`secret` and `secret.copy` are each one such envelope, padded to 4 KiB, with a snapshot that has only the format and the secret. They are durable before the first data file is begun.

A trailer is `header payload`. The log and the pages are *mirrored*: `header header payload payload`, and any intact pair will do.

### Data files
| copy | where | I/O |
|---|---|---|
| under 64 KiB | packed into a segment of up to 16 MiB | page cache |
| up to 1 MiB | in a preallocated segment of up to 16 MiB, at a multiple of 4 KiB | direct |
| larger | a file of its own, from offset 0 | direct |

When memory is short, a copy above 64 KiB gets a file of its own too. Where direct I/O is refused, the page cache is used; the syncs are the same.

A trailer is `[[key, sum, adler32, size, closed, mark], blocks]`, where `key` is `[run, pass, stream, n]`, `sum` is XXH3-128 (for an output, the first 16 bytes of its SHA-256), and `blocks` has the XXH3-64 of each 64 KiB
of the copy. It begins right after the copy's last byte, and a direct record is then padded with zeros to 4 KiB. For a file of its own,
`head -c SIZE FILE | xxhsum -H2` prints the copy's checksum.

A [parity](../docs/parity.md) is a copy whose key is `[run, STREAM, "_parity", N]`, after its group's first frame, with an XXH3-128. Its bytes are a length of four bytes, a CBOR header `{1: {1: rows of copies, 2: parities}, 2: index}`, and a Reed-Solomon shard with a Cauchy matrix over GF(256).

A page is a list of entries `[n, sum, adler32, size, closed, mark, [file, offset, length]]`. A released copy has file 0. Unless a frame's [`origin`](../docs/wire.md) is 0, its entry ends with that as one more item, and the copy in its trailer has it as a tag.

Dead records are punched out, in whole 4 KiB blocks, within 200 ms, and a file goes when nothing in it is live. A segment that is still being
filled is first sealed, once it has 1 MiB of garbage or is half garbage. A record that is being read waits for its reader.

### The log
The first envelope is the snapshot, a map:

| key | value |
|---|---|
| 1, 2, 3 | the format; the last data file's number; whether a rebuild is due |
| 4, 5, 6 | `[[series, holding, {page: place}]]`; `{file: count}`; `{name: note}` |
| 7 | for each data file that was still being written, the bytes that the log had accounted for |
| 8 | the data files that an Open found missing |
| 9 | the secret |
| 10 | the suspects, `[[series, entry]]` |

Each later envelope is a batch: changes `[operation, series, entry, notes]`, one after the other. A change records the request and not its outcome
("delete it if it is still extra"), and replay decides it again.

A **checkpoint** is due after 4 MiB of changes (or the snapshot's size, if more), or 8,192 changed pages. It writes those pages to a new data file and
syncs it, writes and syncs `log.new`, renames it over `log`, syncs the directory, and only then frees the old pages. Commits wait for it; reads do not.

### What happens when
| | |
|---|---|
| kill, or power cut | Open replays the log up to a torn last batch, and writes the last whole one again and syncs it. It then reads those parts of the newer data files that the log does not account for, and recovers every intact record there. Only then does it remove the files that nothing names. A clean stop is no different. |
| the end of the log is lost | The same, so every copy is recovered. The marks, deletions and notes in the lost part are as on an older disk. |
| a data file's sync fails | Every copy that waited for it fails, and that file is never synced again. |
| the log's sync fails | The batch fails, and the next overwrites it. Until then its records are kept, since a crash could leave it in the log. |
| a write or a sync fails, but not for lack of room | Beyond the two rows above, the disk goes [out of service](../docs/disks.md). |
| the filesystem is full | Copies alone never fill it, so something else has. New copies get `ErrFull`. Notes use 3 MiB of the log's reserve (about 1.5 MB of values), marks and deletions all of it. Checkpoints are put off. Open works. |
| a bit flips in a copy | The read fails before any wrong byte. If a second read fails too, the copy leaves the holding, so that repair replaces it, and becomes a suspect. What can be read of it is copied or linked to `damaged/`. |
| a read fails | Unless memory or descriptors were short, it is repeated, whatever the error. If it fails again, the disk is probed. If the disk works, the copy counts as corrupt. If not, the disk has failed, and nothing on it is changed. |
| a suspect reads right again | It is taken back, with its mark. Suspects are read again within a second, then after waits that double, and anew after each start. A suspect's record stays until then, or until the disk has the copy anew, or its run is deleted. |
| a bit flips in a trailer, a page or the log | Nothing is lost: the copy's own checksum, or the mirror, takes over. The flipped bit is not rewritten. |
| a page is unreadable | Its frames leave the holding at once, and the next Open rebuilds. Meanwhile it is read again as a suspect is, and its frames are recalled if it verifies. |
| the log is missing, or has a hole or an unreadable sector | Open keeps it in `damaged/`, and rebuilds. |
| `secret` or `secret.copy` is missing or damaged | Open writes both again, from the log or from the other. |
| both are lost, and the start of the log too | The disk stays out of service, and nothing on it is changed. Put one of the three back, or move `data/` away and let repair refill the disk. |
| the three are not from one disk | The node stops with an error, and changes nothing. |
| a data file is missing | Open drops its copies. If the file is put back, the next Open rebuilds. |
| the directory was copied while in use | The above, and Open checks the newest records that the log names. A copy that was punched out during the copying is found out only when it is read or scrubbed. |

A **rebuild** keeps what is readable of the index, and adds every other intact record in the data files. It reads every segment whole, so it
takes as long as reading the disk's small copies. What it cannot know, it treats as an older disk would: a deleted copy whose room was not yet
given back returns, a returning copy has the mark that it was written with (but *pinned* for *unpinned*, since it may have been called saved),
and notes and released copies that were only in the lost part are gone.

Away from Linux there is no direct I/O, no reserve and no punching. The same holds for the last two on a filesystem without `fallocate`, and a
copy-on-write filesystem does not honour the reserve.
