# Permits: a worker can do only what its leases allow

**Problem.** A program that held only one worker's key read raw frames at the other site, put junk into every store under an invented run, claimed 65,536 slots, and forged 388 of
a run's 400 results. It still could after the worker had been taken out of the cluster file. Keepers already checked the seal on a reported lease, so the forgeries were of real
leases: the fault was that it could have any number of them. Stores checked only the role. [rogue_test.go](../lab/e2e/rogue_test.go) showed the reads, the junk, the removed worker, and 16 leases held
against 2 slots in the file, before anything was changed.

## How a store learns what a worker may do

Only the last was built. The others were reasoned about.

| Option | Why not |
|---|---|
| The store asks a keeper for each transfer | Two more round trips a frame, and finished work could not be stored while its keeper was down |
| The keeper fetches a ticket from each store, as for a redirect | A round trip for each store that the output might go to, and tickets die with the store |
| A MAC under `lease.key`, with a wall-clock expiry | Stores would need the key that seals leases. The life would have to cover the worst clock, and one wrong clock would stop processing |
| A signature under the keeper's certificate | It has the same trouble with time, and costs more |
| **A MAC under a key that the keeper sends with each `watch`, dated by the keeper's uptime** | Chosen |

Keepers already ask each store for news every second, so the key and a reading of the keeper's monotonic clock travel for free. A restarted store has both again before the keeper
can send a worker to it. Issuing and checking a permit take 4.2 µs together (`BenchmarkIssueAndCheck`).

A worker asks for a new permit only when it is about to use one that is over 30 s old, or a store has answered 401. So 10 s of work never renews, and an hour of work renews once. The price
is that such long work waits for a keeper before it can store its output. It would have needed one for the commit anyway. A permit lists its inputs as sets of frames, so a task with many inputs fits.

**Cost.** One play each of steady.yaml, on a busy machine, before permits, the sandbox and yielding reads, and after (with other changes of the same day): added wait p50 1.09 and 1.10 s, p99 1.72 and 1.76 s,
worst 2.16 and 1.99 s, and 291 and 293 CPU seconds a GB. The bench's CPU over its floor's was 1.16 and 1.19 before, and 1.07 and 1.24 after, the last at a load average above 400. That shows no difference beyond the noise.

## Slots

`slots` had meant one process's share, and batch jobs share a name, so the total needed a key of its own: `max_slots`. It defaults to `slots`, because a default of no limit would
leave the hole open wherever nobody had read about it. Two tests that ran several processes under one name had to set it.

A killed worker's successor would wait 3 s for the old process to expire. So a process stops counting once it has missed a beat, after 1.5 s. A thief can use that to hold about twice its grant.
Keepers do not add up their counts either: a worker that moves between keepers would briefly count twice and lose its slots. Both are listed in docs/security.md.

## Answering at once

Slots alone do not bound a worker that answers at once, since its slot is free again at once. The first attempt was a gauge of each worker's slots beside its count of results, for an alert to compare. That
cannot see one job among 3,000 that share a name, and it bounds nothing, so the gauge was removed in "dispatch: a result counts no sooner than its program's min_work". Learning the usual
work time was rejected on paper: a thief that takes most frames would be what is learned. The operator states `min_work`, and a keeper treats an earlier result as still running. It is off by default, which is a weakness.

## Messages

Four million CBOR nulls fit a worker's 4 MiB, and each became a whole report before any check ran. A worker's arrays now have at most 65,536 elements. The number of its programs, and the size that it claims
for an output, which reached the link's gate, are bounded too.
