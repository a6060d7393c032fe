# A store serves new frames from memory

**Problem.** Stores write around the page cache, so a frame was read back from the disk for its worker, and again for its extra copy. And each piece of a copy that crossed the link
read the copy's trailer again: two reads for each MiB, and on a spinning disk two seeks.

**Trailers.** A disk remembers the block checksums of up to 256 copies. A copy of 50 pieces takes 51 reads, where it took 100. Each piece still opens the file, which costs the device nothing.

**Frames.** A buffer already kept new copies in the memory that they were written from. The question for a store was how many.

| Option | |
|---|---|
| As a buffer does: all that fit, for two seconds | Not built. A store with no workers would keep 296 MiB for nobody |
| A share of the machine's memory | Not built. It has the same fault, and machines are shared |
| 1.75 s of what the store writes, if new copies are being read; each stays up to 2 s | Frames that had been read crowded out those that were arriving, so many were kept only in part |
| **1.5 s of the same, and each stays 0.6 to 0.8 s** | A trace showed that a worker nearly always comes within 0.2 s of the copy's commit, or not at all |

The allowance is 1.5 s of the lesser of two moving means: what the store writes, and twice what is read of copies that are still recent. So it needs no setting, and is zero where nobody reads.
It is 150 MB at 100 MB/s, and **1.5 GB for a store of 1 GB/s**, beside the 320 MiB that readers and writers may use. Memory that was once used is not given back to the system.

One drill of 30 s each, on a busy machine: 50 MB frames, two stores a site at 100 MB/s each, and no fault. The drill itself reads back a frame a second at each site, which is at least 0.25 of the reads in each row.

| | Bytes read from the device for each byte written | A store's peak memory |
|---|---|---|
| Before | 0.93 | 218 to 339 MiB |
| Each copy stays up to 2 s | 0.53 | 391 to 493 MiB |
| Each copy stays under a second | 0.47 | 412 to 476 MiB |

A read is of 1 MiB, so operations fall as bytes do. The memory before was mostly the link's pieces.

**What it misses.** The first seconds of a run are read from the disk, while the means rise. So is the frame of a worker that comes late, and an extra copy that is made because the other site is slow rather than down,
since that is ordered after two seconds. The reads with a site dark were not measured. The scrubber too may be served from memory, and then first checks that copy on the disk in its next round.
