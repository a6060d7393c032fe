# The cost of a byte in senders, buffers and stores

**Problem.** Copying 50 MB frames to both sites cost 6.4 to 7.8 CPU seconds a GB, by the machine's mood. A profile gave AES 27%, TCP 22%, Go's scheduler 12%, copies 11%, hashes 6% and the disk 3%.

**The limit.** A byte passes AES six times on its three hops. Go's AES-GCM does not use the processor's wide instructions, and costs 0.2 to 0.3 s/GB each time. With standard TLS and an unpatched Go, those 1.7 s stay.
The best cases of three TCP hops, three direct writes and the hashes add 1.0, and one read and one write of cold memory on each hop 0.5. That makes 3.2, or half of the cost.

## Each change

They were applied in this order, and each build was played three times in turn, on 12 otherwise idle cores: six streams of 50 MB at 0.75 GB/s, and 24 of 1 MB at 0.48.
The figures are the median CPU s/GB of all roles, and the range. **The host's other tenants moved them by a tenth, which is more than any one change gains.** Only the sum is beyond doubt, and only at 50 MB.

| Change | 50 MB | 1 MB | Its share of the first profile |
|---|---|---|---|
| Before | 7.78 (7.73 to 7.85) | 11.5 (11.5 to 11.5) | |
| Socket calls that the scheduler is not told of | 7.61 (7.39 to 7.94) | 11.1 (10.1 to 16.6) | up to 6%, in the runtime's monitor thread |
| `SO_RCVLOWAT` while a large body is due | 7.57 (7.55 to 7.63) | 11.8 (10.5 to 13.8) | It is meant for long links, where packets trickle |
| No goroutine for what memory can answer; small new copies in memory | 7.62 (6.52 to 7.63) | 10.8 (10.3 to 11.2) | 2% |
| An upload's head borrows the disk's chunks | 6.98 (6.41 to 7.59) | 11.1 (10.4 to 12.7) | 2% |
| Four chunks to a write, on a quick disk | 7.24 (6.86 to 7.45) | 10.8 (10.6 to 11.0) | 2% |
| CUBIC where the handshake took under 0.5 ms | 6.78 (6.56 to 7.77) | 10.8 (9.9 to 11.3) | 4%. A real link keeps BBR, so only transfers within a site gain there |

A second round took the host's drift out: each figure is the CPU of buffers and stores over that of the sender, whose build did not change. It is again the median and range of three.

| Change | 50 MB | 1 MB |
|---|---|---|
| Before | 5.56 (5.45 to 5.72) | 5.81 (5.60 to 5.94) |
| A timer slack of 1 ms, as [keepers have](keepers-cost.md) | 5.33 (5.20 to 5.43) | 5.39 (5.32 to 5.53) |
| A copy that has credit for all of itself is not cut in four | | 5.22 (5.13 to 5.34) |
| Both checksums of a block in one pass | 5.31 (5.03 to 5.42) | |
| Batches of 512 KiB, for 256 | 5.09 (5.03 to 5.27) | |

**Not kept: prefetching** the next record's cold memory while AES works on this one. In a loop of only copying and sealing, it took 0.34 s/GB to 0.33. That is 1% of the job, for a file of assembly.
**A first try at one write for all the small copies that share a sync showed no gain.** The disk now has another version, which this did not measure. With 64 writers of 4 KiB (`BenchmarkLayout`, on a busy machine), a store's disk cost 9.0 CPU s/GB for 9.3, within the noise, and took 9,800 copies a second for 11,500.
**Not possible: the kernel's TLS,** which has the wide instructions. This kernel is built without it.

**What is left** is the six ends of three TLS connections. The sender, which does little else, costs about 0.8 s/GB, and all of the copying 6.3 times that.
A profile between the two rounds had AES 31%, TCP 22%, copies 11% (crypto/tls makes most), the scheduler 8%, hashes 7% and the disk 3%.
With 1 MB frames AES is 19%. There the disk's two syncs a copy are 8%, the scheduler 11%, and a third is orders, HTTP, inventories and the index, of which no one function is over 1%.
Profile by processor, and not by process: `perf record -p` made the scheduler look twice as dear.

**Flat out, on 32 cores,** [the figures](../benchmarks/README.md) are higher, and so is the floor: 6.9 s/GB, where it was 4.2 in one run on three cores. We did not find out why.
With 1 MB frames, in three runs in turn with f8cda1f, copying went from 10.4 (10.2 to 13.2) to 8.2 (7.4 to 8.6), and the whole job from 26.4 to 20.3. That includes all other changes since then.

**To try next:** a buffer that is behind has no chunks left to lend, and copies its uploads again; fewer processors for a buffer or store; a low `TCP_NOTSENT_LOWAT`, to keep sockets' bytes in the cache.

## Memory

A buffer kept all of each upload in memory, to relay it if the disk failed meanwhile. It no longer does for a frame above 1,000 MiB, which the default `max_frame` does not admit: its sender then gets 500, and repeats it.
With one frame of 4 GB, `butterfly-lab bench` then found peaks of 409 MB in the buffer and 315 MB in a store.
A store kept 1.5 s of what it wrote for its workers, which is 3 GB at 2 GB/s. It now keeps at most 400 MiB, and reads the rest from its disks.

## One fast store

A store stopped asking while 64 MiB of pieces had overtaken earlier ones. In the simulation, with a round trip of 50 ms and 2.1 GB/s offered (`SweepPoint -point streams=42,stores=1,outage=0,after=0`), one store took 0.93 GB/s.
With 256 MiB it took all, with a median transit of 0.8 s. That limit now follows the intake, so that slower stores keep the old one. No real store has been tried at that rate and distance.
