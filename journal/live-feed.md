# The live feed, and clusters that only keep frames

## The feed

**Problem.** A monitor that polled catalogs had slices 7.5 s old with 240 streams, and had to know the run. The aim was 1 s.

| Option | Outcome |
|---|---|
| Each client works out whole slices from the catalog | Not built. Extents, losses, dead streams and the change of run would be written in every client |
| A keeper pushes notices down an open answer | Not built. Socket buffers hide a slow reader for thousands of notices, and a keeper's death loses its place |
| A keeper relays the bytes | Not built. Keepers see no frame's bytes |
| **The reader asks for one slice at a time, with a cursor that holds all its state** | Chosen. Any keeper answers, and a reader that hangs costs nothing |

All figures are from one machine: 25 nodes, the sender and the readers on three shared cores, 240 streams, no processing.
They run from the buffer's answer to a slice's last frame, which is before that is saved, to the reader's having the slice. Each row is one play of 6 to 15 s.

| | Median | Worst |
|---|---|---|
| 10 kB frames, one slice a second: the notice alone, three plays | 0.11 to 0.16 s | 0.24 s |
| The same, read by Python with an ordinary `get` for each frame | 2.24 s, and 4 of 15 skipped | 4.03 s |
| The same, with one request to each store, two plays | 0.16 and 0.19 s | 0.21 and 0.30 s |
| Ten such readers | 0.42 s | 0.58 s |
| 100 kB frames | 0.50 s | 1.06 s |
| 1 kB frames, ten slices a second: the notice alone | 0.32 s | 0.75 s |
| The same, read by Python | 1.44 s, and 31 of 60 skipped | 3.98 s |

**A wrong guess:** that finding whole slices was the cost, and that 240 parallel reads would do. Python spends 1 to 2 ms of CPU on a request, and a frame took two.
So a store now sends all its frames of a slice in one answer. Whatever that answer lacks is read in the ordinary way, which keeps conflicts, corrupt copies and dead stores out of the new path.
With a hundred stores a site the gain will be smaller. That was not measured.

The reader's whole site was killed in the 12th second of a 40 s run of 10 kB frames, on two cores. It got all 40 slices whole, the latest after 0.4 s.
With 20 workers processing on those two cores as well, every command took seconds. Slices then came up to 10 s late, and 30 of 61 were skipped. The cause was taken to be the crowded cores, and was not traced.

A reader is slow if it has not been level with the detector for 5 s. Counting slices instead would have made a quick reader skip in every burst.

## `every` for a standing pass

`reprocess --every` spells its sample out as ranges, which needs the run's length. Filtering frame numbers as they come would have been a few lines, but leaves a gap after each result:
864,000 ranges for every tenth frame of a ten-hour run, in the ledger and in each store's inventory, where a pass may cost 262,144.
So such a pass has `every` for its span, and each task reads its span's first frame. Tasks are numbered without gaps. A sample of 240 streams had its 960 results with a site killed halfway.

## `processing: false`

If the key were read each time a run is judged, turning it on would give every old run a prompt pass that is months late.
So a run that is opened under it gets a *void* prompt pass in the ledger, with the program `(none)` and no tasks. The write that decides a prompt pass's parameters decides this too, and the archive, which waits for that write, needed no change.
Asking for that pass gives one that is complete once the run has settled. A 404 would have needed a second way to wait in each client.
The key is a pointer, since a new default would have changed the digest of every stored map.
