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

## Memory

A buffer kept all of each upload in memory, to relay it if the disk failed meanwhile. It no longer does for a frame above 1,000 MiB, which the default `max_frame` does not admit: its sender then gets 500, and repeats it.
With one frame of 4 GB, `butterfly-lab bench` then found peaks of 409 MB in the buffer and 315 MB in a store.
A store kept 1.5 s of what it wrote for its workers, which is 3 GB at 2 GB/s. It now keeps at most 400 MiB, and reads the rest from its disks.

## One fast store

A store stopped asking while 64 MiB of pieces had overtaken earlier ones. In the simulation, with a round trip of 50 ms and 2.1 GB/s offered (`SweepPoint -point streams=42,stores=1,outage=0,after=0`), one store took 0.93 GB/s.
With 256 MiB it took all, with a median transit of 0.8 s. That limit now follows the intake, so that slower stores keep the old one. No real store has been tried at that rate and distance.
