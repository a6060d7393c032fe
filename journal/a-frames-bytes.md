# A large frame's bytes in buffer and store

**Problem.** A play on real machines [lost frames](testbed-survey.md) because a buffer's host ran out of processor, and a buffer reached 1.6 GB.
The aims were 3.2 CPU s/GB for copying 50 MB frames, a buffer under 512 MB, a store under 1 GB, and a lone frame in 120 ms.
[Our own TLS records](own-tls-records.md) are the other half of this work.

**The aims for memory are met in what we played. Those for CPU and for a lone frame are missed:** 4.0 s/GB with AVX-512, 6.0 without, and 153 ms. A store reached 595 MiB in the whole job.

Two machines were used. *The Xeon* is five cores of a busy host with AVX-512, whose figures move by a tenth from one minute to the next.
*The EPYC* is an otherwise idle virtual machine with 32 Zen 3 cores. It has no AVX-512, so OpenSSL's AES is no faster there than Go's.

## Measuring fairly

The bench now sends half a round before it measures, to the floor and to Butterfly alike. The floor uses Butterfly's sockets, records and cipher, in steps of 512 KiB and writes of 8 MiB.
On the EPYC that took its copying from 6.4 s/GB (6.3 to 7.3) to 4.5 (4.5 to 4.7). So Butterfly, which had seemed to be at its floor, is a third above it.

## What holds one buffer's throughput

It is the disk, which the bench's three copies share.

| | GB/s |
|---|---|
| The Xeon: `dd`, with 1 to 24 direct writers; a third of that | 1.00 to 1.13; 0.35 |
| The Xeon: Butterfly; the same in memory, where it uses all five cores | 0.31 to 0.36; 0.69 |
| The EPYC: the floor | 1.29 (1.23 to 1.35) |
| The EPYC: Butterfly | 0.86 (0.82 to 0.90) |
| The same, with a buffer of 300 MB | 1.03 (1.01 to 1.11) |

Flat out, the sender runs ahead of the stores by more than the 296 MiB that a buffer keeps in memory. The buffer then reads frames back, once for each site, so the disk makes up to five passes where the floor makes three.
A buffer of 300 MB cannot get that far ahead, and closes two fifths of the gap. We did not trace the rest. The floor has 24 writers and one sync a frame, and Butterfly has three uploads at a time and three syncs a copy.
A site's disks are not the buffer's, so none of this limits a real cluster, and we changed nothing for it.

## Each change

*The bench* is copying on the EPYC, with each change added to those above it. The host's mood moves all roles alike, so the last column divides by the sender's cost. The host became overloaded during the third run, so the last three rows leave it out. It gave them 10.0, 8.5 and 6.7, and the three rivals below 8.0, 6.8 and 9.3.

| Change | CPU s/GB | A buffer's peak, MiB | All roles over the sender |
|---|---|---|---|
| Before | 6.2, 6.5, 6.7 | 521 to 567 | 6.4, 6.0, 6.5 |
| XXH3 1.2.1, which hashes a stream in place | 6.0, 6.3, 6.2 | 540 to 566 | 6.1, 6.4, 6.0 |
| One XXH3 of an upload, for two | 6.6, 5.9, 6.2 | 548 to 630 | 6.0, 5.9, 6.1 |
| Uploads always borrow the disk's memory | 6.4, 5.7 | **373** | 5.9, 5.9 |
| Our own records | 6.0, 5.9 | 390 | 5.8, 5.9 |
| A piece's header shares a packet | 6.1, 5.8 | 389 | 5.8, 5.9 |

**No single gain in CPU is beyond the noise.** Profiles on the Xeon give their sizes: the first two changes together took the hashing of whole copies from 0.28 s/GB to 0.08, and the header's own packet had cost the buffer 0.03.

**The buffer's memory was a bug that the bench could not show.** An upload is kept in memory, to be relayed if the disk fails, and it was meant to borrow the chunks that the disk writes from.
But each read asked for one byte beyond its chunk. That byte began the next chunk, which was then not lent, and the rest of the frame was copied to the heap. The bench's sender was mostly spared, since its records ended with the chunks.
We had first blamed recent frames, which could take all of the pool. That was true as well, and they now give way to uploads. The test of that change found the byte.

*The drill* had one buffer with 75 MB/s of 50 MB frames, six stores a site, a round trip of 50 ms, 0.1% loss and a cut of 12 s. It was played once for each row, on the Xeon.

| | A buffer's peak, MB | Copying to the heap, and its page faults |
|---|---|---|
| Before | 611 | 0.3 s/GB of the buffer's 4.0 |
| Recent frames give way | 567 | |
| Reads end with their chunk | **405** | none |

Two more changes bound what that drill did not reach, and neither was measured. Beyond 256 MiB of uploads, one with `until=copied` is not kept in memory, since its sender has the frame and repeats it after a 500. [That repeat is kept](bugs/bug-6520-a-quota-fails-every-repeat.md).
Parities lie outside the heap, where the collector had let them take twice their size.
**A buffer can still pass 512 MB:** by the parities under way, by frames that it relays, and by more than 296 MiB of uploads at once from senders that do not keep their frames. To drop those uploads could cost a frame.

All together, with our records, in three alternating runs on the Xeon: 6.3 s/GB before (6.0 to 6.6), 5.7 with Go's AES (4.9 to 5.9), and 4.0 with OpenSSL's (3.8 to 4.9). The buffer's part was 2.8, 2.6 and 1.7.
With frames of 1 MB, in two such runs: 8.5 and 8.4 before, 7.2 twice with Go's AES, and 6.6 and 6.0 with OpenSSL's.

## What stands between

This is a profile of copying on the Xeon, with VAES, in a round that cost 3.95 s/GB. In a busier minute there, the floor cost 3.15 and Butterfly 5.3.

| | s/GB |
|---|---|
| AES, six passes, with their waits for memory | 0.95 |
| The kernel: copies to and from sockets; zeroing new pages for them | 0.38; 0.20 |
| Hashes: the sender's, the buffer's three, and two at each store | 0.50 |
| Keepers and ledger | 0.15 |
| All else: TCP, the requests for pieces, the scheduler, the disks and calls into C | 1.37 |
| Counted by the bench, and not in the samples | 0.40 |

One core there reads cold memory at about 11 GB/s, so each pass over bytes that are not in its cache costs 0.09 s/GB, whatever it computes.

- **Larger pieces are the next gain.** A piece costs both ends about 150 µs. [Pieces and chunks of 4 MiB](a-frames-bytes-large-pieces.patch), a patch on 165b2544, cost 5.4 and 5.3 on the EPYC, for 6.1 and 5.8, and moved 1.06 and 0.91 GB/s, for 0.74 and 0.83.
  It is not kept, since it helps only connections of 60 MB/s or more, and changes the grain of the link's order. In the drill, 57% of the bytes crossed in pieces below 1 MiB, over 100 connections. In a like one with VAES and no cut, a fifth of the buffer's CPU went to pieces and their wake-ups. Fewer connections would lengthen them.
- **Writes of 8 MiB at least,** for 4, cost 5.6 and 5.5, but no less over the sender: 5.8 and 6.1. A busy disk already gets up to 10 MiB. Not kept.
- **A store hashes a piece on another core,** for 0.06 s/GB more at each. Yielding the processor to the writer did not help. Hashing as it is read needs the pieces in order.
- **A store copies pieces below 1 MiB** into their chunk, for about 0.15 s/GB at each in the drill. If they shared the chunk, a late piece of a broken copy could overwrite bytes that were already hashed. Not built.
- **Four processors for each node,** for 32, cost 5.8 and 5.3, and moved less. Not kept.
- **A lone frame** is written three times to the bench's one disk, which alone takes 75 ms at the 2 GB/s that `dd` gets on the EPYC. Sending it on while it arrives was not built.
- HTTP between nodes is not in the profile, since pieces cross connections that have left it. `MSG_ZEROCOPY` would spare the kernel's copy and zeroing, but only on a real network card, and we had none.
