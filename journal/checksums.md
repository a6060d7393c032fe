# Checksums

**Problem.** Every frame is checksummed at the buffer and at each store, and again whenever it is read from a disk. The checksum also names the bytes: it tells a
repeated frame from a different one, and one attempt's output from another's. At 12 GB/s its cost counts five times over.

GB/s on one core. The first two rows were measured before any of Butterfly was written, on a Xeon; the third is `go test ./internal/frame -bench Checksums`, once, on an EPYC.

| | SHA-256 | BLAKE3 | XXH3-128 | CRC-32C | adler32, standard library | adler32, AVX2 |
|---|---|---|---|---|---|---|
| 50 MB from memory | 1.4 | 3.3 | 12.4 | 7.4 | 2.3 | 9.2 |
| 1 MiB in cache | 1.4 | 3.9 | 53.5 | 21.8 | 2.8 | 32.9 |
| 1 MiB in cache, this code | | | 49.1 | | 3.8 | 52.3 |

**XXH3-128 names the bytes.** Three passes of BLAKE3 would cost 0.9 CPU seconds a gigabyte and SHA-256 2.1, against 0.24 or less, in a job whose floor is about 4.
What they would buy is safety from somebody who makes two inputs collide on purpose. But senders are authenticated, and one who may write frames can write any
bytes already. The foe is accident, and for that 128 bits are plenty where CRC-32C's 32 are not, since the checksum is also a name.
**The price:** XXH3 does not prove that bytes were not forged, and must not be used as if it did. For outputs we did just that, and [they now have SHA-256](trusting-workers.md).

**XXH3-64 for each 64 KiB, on disk only.** The whole checksum is known only after the last byte, which is too late for a reader that has sent the others, and no use for a byte
range. Block checksums let a reader verify before it yields. They cost one more pass at the write, over bytes that are still in cache, and 8 bytes in 64 KiB.
A copy of up to 1 MiB is read whole and checked against its name.

**adler32 once, where the bytes enter.** Grid tools and Rucio ask for it. It is too weak to trust (small frames use few of its 32 bits), so it travels with the copy and
decides nothing. The standard library's would cost 0.3 to 0.4 s/GB, more than the three XXH3 passes together, and no vector module was to be had, so
`internal/frame/adler_amd64.s` has 30 lines of AVX2, fuzzed against the standard library. Other processors get a plain loop.

No cryptographic variant was built and run end to end: the costs above are arithmetic on the table.
