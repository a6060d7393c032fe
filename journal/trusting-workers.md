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

## All that a worker's key allows

This is the detail behind [docs/security.md](../docs/security.md).

- A worker can report only an attempt that it was leased. Each lease bears a MAC of its frame, its attempt and the worker's process, under the `lease.key` that
  `init` gives to a site's keepers alone. So any of them can take a lease over, and no worker can make one up or use another's.

Workers run other people's programs on borrowed machines, so a worker's key is the one most likely to be stolen. Besides asking what is revoked, it allows four requests, all at the worker's own site:
`poll` and `weigh` at a keeper, and at a store, reading an input and writing an output.

- **A keeper serves only the workers that the map lists.**
- **A worker runs only the programs of its own cluster file, or of one that `authority.pem` has signed.** Neither a keeper's key nor the admin token can give it a command. Either can change the rest of the map.
- **All processes of one worker share its `max_slots`**, which is `slots` unless you set it, and all processes of one job share `slots`. First come is first served.
  A process that is silent for 1.5 s gives its slots up. A keeper stops the attempts that do not fit, also those that are brought from another keeper.
- **One job counts as one worker when a frame fails.** A keeper gives it the frame again only if it has no other worker that could try.
- **A worker has only so many requests in progress at a node.** It has 512 [places](../docs/security.md#limits), and four more for each of its `max_slots`, which its jobs share, but at a store 2,048 at most. An output's bytes take none. A request beyond them loses its connection.
  One job has at most 512, and four for each of its `slots`. Slots count only at the keepers and stores of the worker's own site, and long messages may fill only 1,024 places.
  Workers' messages take turns at being decoded, within 64 MiB, and long answers that are being made, or that they have not read, may fill 160 MiB. One worker gets half of the first, and one job a fifth of the second.
  A worker that has not read a long answer within 3 s loses its connection, and with that its leases.
- **A store asks for a permit.** A keeper gives one with each lease. It names the worker (and its job), the lease's inputs, its output, and the largest size of that output, which is the program's `max_output`.
  It lapses after a minute, and a keeper renews it only while that process holds the lease. The store checks its MAC without asking anybody, and judges its age by the keeper's clock, so wall clocks do not matter.
  Each keeper draws the key when it starts, and sends it to its site's stores every second. It is never written to a disk.
- **A store takes one output for a lease**, and keeps the last 5% of its room for frames. [Later passes](../docs/passes.md#room-for-outputs) must leave 15%, and that holds for every copy, repair's too. Uploads that have not ended may be promised only half of the rest. It deletes an output when the ledger names another as the winner, or its pass is cancelled.
- **A worker cannot choose a checksum or a time.** The store computes an output's checksum, adler32 and date, and the result has the store's. The frame's close comes from a store, and the work time from the keeper's clock.
  An output's checksum is the first 128 bits of its SHA-256, so nobody can make other bytes that pass for an honest worker's output.

**Slots bound the leases that a key holds, not its share of the results.** A worker that answers at once can get nearly every frame. Status, the dashboard and the alert [WorkerTooQuick](../docs/runbook.md#workertooquick) name one
that is ten times as quick as most in a prompt pass. They miss one that takes its time, and a node's key that signs many jobs. Only the alert counts leases that moved between keepers. So keep worker nodes' keys off borrowed machines, give jobs short-lived credentials, and `butterfly redo` the results of a key that has leaked.

A thief with a worker's key can still do the following, until the key is [revoked](../docs/security.md#revocation):

- Make up the outputs, or the failures, of the frames that it is leased. Nothing recomputes a result, and `butterfly verify` checks only that the stored bytes are the committed ones.
  With some 2^64 steps of work it could make up two outputs with one checksum, and have the sites keep different ones. That result would bear its own name.
- Read each frame that it is leased, for up to a minute after the lease has ended. By handing leases back it can get others, and so read much of what is waiting to be processed at its site.
- Use its slots at each keeper of its site, since keepers count separately, and about twice that by letting its processes fall silent in turn. A node's key can sign any number of jobs, and so take all of `max_slots` from the honest ones.
- Sit on its leases. Each frame then waits until its attempt is overdue and another begins beside it. Bringing a lease back, or to another keeper, does not begin that wait again. Status and the dashboard [name the worker](../docs/runbook.md#workersitsonleases), unless it keeps starting new processes or finishes a frame now and then. No alert does.
- Ask for long answers under five or more jobs' names, and so delay other workers' tasks of over 2,700 inputs, or with thirty names, those of over 85. They then take turns, and each turn lasts at most 3 s.
- Hold some 80 KiB for each of its places at its site's keepers, which is a gigabyte with a `max_slots` of 3,000.
- Store one output for each lease at every store of its site, and one more after a store has restarted.
  Such outputs take room until the frame has its result.
- Cast one vote for [a pass's build](../docs/passes.md#one-build-for-each-pass). If its build wins, honest workers get none of the pass's frames until someone switches the build. Being first does not win. It wins only in these cases:
  - No honest worker offers the program. It then wins at once if every listed worker is present, after 5 s if the cluster file lists just two, and otherwise after a third of `deadline`.
    The 5 s may have passed before the run began, so list three workers or more if the honest ones start only when there is work.
  - One honest name offers the program, and the thief claims as many slots or more. It can then win after a third of `deadline`.
  - Honest workers differ among themselves by one name at most, and the thief claims the rarer build.

  Only the workers of keepers that can reach each other are counted. A build that is named before the first result needs no vote. It does not stop the thief from claiming that build for the frames that it is leased.
