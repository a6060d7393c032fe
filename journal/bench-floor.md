# The benchmark's floor

**Problem.** CPU seconds a gigabyte differ between machines, and between minutes on a shared one. A ratio to the least that the job can
cost, taken in the same run, carries further. But a floor that is slack flatters everything measured against it.

**What the floor is.** Four processes: a sender, a relay and two sinks. Three TLS 1.3 hops; XXH3 and a durable write at each of three
receivers. The same frames and the same eight senders as Butterfly gets. It leaves out all that it can:

- no HTTP, index, catalog or adler32, no checksum at the sender, and no acknowledgement for each frame, so nobody waits for a round trip;
- the relay forwards each MiB while it is still in cache, and never reads its disk;
- each connection appends to one preallocated file with `O_DIRECT`, and one `fdatasync` a frame.

Butterfly pays for all of those, and for its idle keepers and ledger.

**One option measured: batching TLS records.** `crypto/tls` makes a system call for each 16 KiB record. Gathering 256 KiB costs a copy and saves calls.
Floor alone, 2 GB a run, three alternating runs, 32 cores shared with other work; CPU s/GB:

| Frames | A call a record | 256 KiB a call |
|---|---|---|
| 50 MB | 4.17, 3.99, 3.62 | 3.36, 3.39, 3.40 |
| 1 MB | 3.97, 3.90, 3.72 | 3.82, 4.10, 3.64 |

Batching wins by about 15% for large frames and makes no difference that we can see for small ones, so the floor batches, though that makes
Butterfly's ratio worse. We had expected about 4.5 from the costs of the parts measured one by one. (`batchSize = 16` in `lab/bench/floor/conn.go` gives the left column.)
Kernel TLS was not tried: Go's library does not offer it.

The floor's throughput ranged from 1.1 to 2.3 GB/s in those runs, whichever the option. Trust the CPU figures more than the rates, and use a quiet machine for the rates.

**Frames must be new, yet the sender's CPU counts.** Each sender has one random buffer, and stamps the frame's number on every 4 KiB block. Frames stay
incompressible, no block repeats, and any frame can be made again to compare with what is read back.

**Rounds.** Three copies of a long run would fill a laptop. So a run is cut into rounds of 2.5 GB, floor and Butterfly in turn, each removed as it ends.
The price: no round lasts long enough to show a store that has been filling for hours.

## The whole job

The benchmark had no workers, so it left out a third of the cost. Each round is now played twice: for copying alone, which the peers do too, and for the whole job.
In that, a resident program hashes each frame, the round ends with the last result, and every output is checked. The floor's whole job has a fourth hop, to a receiver that only hashes.
With `--process-each` the program is `cksum`. `wc -c` would not do, since it need not read a file to count it.

The floor now passes on 256 KiB at a time, and writes 4 MiB from huge pages while it receives the next. It had waited for each MiB's write. Sizes are uneven by default.

## What the benchmarks measure

This is the detail behind [docs/commands.md](../docs/commands.md).

`butterfly-lab bench` sends 5 GB, in rounds of at most 2.5 GB that alternate between the floor and a new cluster. Eight senders keep a frame each in flight.
Time runs from the first byte until both sites' catalogs list every frame as theirs. CPU is that of the sender, the buffer, both stores, two keepers and
three ledger members over that time; nothing is processed. Every frame is then read back from each site and compared with what was sent.

`butterfly-lab bench overload` asks whether lateness makes work. A whole cluster on two cores is offered 600 streams of 1 kB frames for 30 s, at 300, 600, 1,200 and 2,400 frames a second, with a new cluster each time.
It prints how many results a client saw each second in the last 20 s. That should not fall as the offer grows. Workers share a drill's program, with no work to do, so that no process is started for a frame.
`--butterfly FILE` measures another build, which may be older, since only its `up` command and HTTPS are used. Nothing else should be using the two cores.

Its first comparison was of b53d9993 with f8cda1f, which had been given the same benchmark, in three alternating runs on 32 quiet cores.

| | f8cda1f | b53d9993 | The floor |
|---|---|---|---|
| The whole job, 50 MB, in s/GB | 20.2, 15.3, 15.3 | 12.1, 11.7, 12.2 | 8.4 to 8.8 |
| The whole job, 4 kB, in ms a frame | 9.8, 10.8, 10.3 | **14.2, 15.3, 14.4** | 0.7 |
| A lone frame of 50 MB, in ms | 253, 240, 267 | **1,282, 1,293, 1,301** | |

So it found a fault at once. Its program catches SIGTERM, as every ROOT program does, and the worker held each result for 1.1 s. 311a4f2a ended that.
The floor for copying cost 6.2 to 6.7, where the old one had cost 6.9 on such a machine, so it has become only a little leaner.

## A leaner floor, and a warm cluster

The floor now has Butterfly's own records and cipher, and both sides are warmed with half a round. [A large frame's bytes](a-frames-bytes.md) has the figures.
