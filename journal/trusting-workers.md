# What is taken from a worker

**Problem.** An independent review, with one worker's key, planted 84 of 400 outputs under honest workers' names. It worked out what the true output
would be, made other bytes with the same XXH3 (which takes no search), stored those, and handed the lease back. A store that has a key and a checksum
keeps the earlier bytes, so the honest worker's upload was answered and dropped. The same key also reported a frame's close as 2^62 ms. No JSON date can say that, so
every listing of that pass failed for good. `TestAWorkerChoosesNoChecksumOrTimeThatOthersSee` showed both before the change.

[We had reasoned](checksums.md) that whoever may write can write any bytes already. That is true of the detector. It is false of a worker, which should be able to forge only results that bear its name.

## An output's checksum

| Option | |
|---|---|
| The store compares the bytes when it already has the checksum | It cures this store alone. The twin could wait at the neighbour or at the other site, and every Take would have to fetch and compare |
| Name an output by its attempt too | A new field in every key, index and pack, and `verify` would still accept a twin |
| The whole SHA-256 | 16 bytes more in each entry of the disk's index and in each result, and two sizes of checksum everywhere |
| **SHA-256 cut to 128 bits, for outputs only** | No format changes. `Key.Hasher` is the one place that knows |

These were weighed on paper, and only the last was built. BLAKE3 is about twice as fast, but a physicist has `sha256sum` already, and so has Go's library.

**Is half enough?** To pass for an honest output, a forgery must match one given checksum, which takes 2^128 steps. Having many outputs to aim at does not help, because a checksum is only ever
compared under one key, with a handful of attempts. Finding any two inputs that agree takes 2^64 steps, which a rich attacker can afford. It would have to choose both, so it gains two versions of a
result that it could already forge, under its own name. We accept that, and [say so](../docs/security.md#workers).

**The cost.** SHA-256 ran at 1.7 GB/s on one core with the processor's SHA instructions, and XXH3 at 33 (`go test ./internal/frame -bench Checksums`, once, on a busy machine). An output is hashed by its worker and by three stores, and
if it is under 1 MiB also when it is read. With outputs at 5% of the data, that is 0.12 to 0.18 CPU seconds for each GB of frames, by arithmetic. Frames keep XXH3, and so do packs, which only keepers write.

## Times and the rest

Checking that a close is plausible would have mended the listing, and left the worker the choice of every wait that the dashboard shows. So a report now has no times at all.

| In a result | Was | Is |
|---|---|---|
| size, adler32 | the worker's, and the store kept the adler32 unchecked | the second store's description. The first computes the adler32, and dates the copy |
| the frame's close | the worker's | asked of a store that has the frame, while the output is being copied |
| work time | the worker's | the keeper's own, from the lease to the report |

The close costs one more call inside the site for each result. A store that is slow does not hold a result up for more than half a second: the close is then left out.
A receipt signed by the store would save the call, but keys for permits belong to one keeper, and a lease may move to another.

The work time now includes fetching and storing, and for a lease that has moved it counts only the time at the last keeper. Subtracting that would have flattered the waits that our tests
measure, so the simulation, the load test and the dispatcher's model now subtract the time that they made the program take.

The independent check builds reports and outputs by hand, so it was changed to send the new fields and the new checksum. Its attacks are the same.

**A fault that this uncovered, and did not mend.** With this change alone, the kept schedule `random-20814.json` broke promise 6: a frame was refused 8.3 s after a site was back, with the buffer 94% full.
The change only moves the simulation's random draws. Played under other seeds, the same faults break that promise in 4 of 48 schedules before the change, and in 2 of 16 after it. The next change moved the draws
again and the kept schedule passes, which proves nothing. In the one trace that we read, backfill landed a frame on the short link just before the refusal.
