# People in the simulation

**Problem.** An independent review of `04ddb46` found faults in deletion, in the ledger's recovery, in builds and in what is taken from a worker. The simulation had passed
thousands of seeds on that code. It played only failing machines: one run, opened and ended once, with one pass whose program never failed. It also ignored a PUT that got no answer,
and a panic in a handler, which `net/http` only logs.

## Where the commands go

| Option | |
|---|---|
| Give any command to the detector's run | Each of its checkers would need an excuse for a deleted, shortened or paused run, and would then be weaker in every schedule. Not built |
| **Two more runs beside it, with checkers of their own** | The detector's run keeps its exact checks, and gets only later passes. The other runs get everything, and are held to what must be true whatever was done |

The new checkers know only what a client was told, and what is on the disks. They copy none of the product's rules. A deletion *may* be in force if its keeper could reach a second location
while the request was open, it was not plainly refused, and no undelete has been acknowledged since. It covers no frame that was sent after it. Any other frame that was acknowledged must reach both sites.

Commands drawn all alike would nearly all be refused, so each is drawn from those that tend to follow the last, and one in five from all. One in twelve has its site cut off just before it.

## What it finds at `04ddb46`

Of the first 24 schedules, 13 found a fault, 11 of them refusals that nobody could see. Those come early and hide the rest, so the next two columns were played with that checker off.

| Fault | 150 schedules | 40 more, each losing its ledger |
|---|---|---|
| A cut-off site's deletion removes a run | 7 | 3 |
| Frames sent under a deleted number are listed as never received | 2 | |
| One worker's invented build takes over a pass | 12 | not played |
| One worker's impossible time breaks every listing of a pass | 10 | not played |
| A recovered result names an attempt that never was | | 3 |
| After a recovery, a follower's cursor repeats results or skips them | | 3 |

We read the logs of the first seven deletions. For the other rows, the cause is taken from the checker's message and the schedule.

It does not find the faults that need a real mount, a real etcd, 32 streams, or a hash collision.

## What it found in the mended code

One of the first 200 schedules showed a run as deleted after its deletion had been answered 409. The ledger had made the write, and the keeper was cut off before its mirror heard of it.
The wait for a backup asked only about what the mirror had, and so ended at once. A pause or an undelete could thus have been acknowledged with no backup. It now waits for the mirror too.

## Planted bugs

The port to the real roles had kept only a hand-written schedule for each planted bug, which shows that a checker can fail and not that a search would find the bug. Now random schedules must find each too.

Most were found within ten schedules, and the slowest, an acknowledgement before the sync, at the 49th. Two new ones were missed at first, and showed what the commands lacked. A refusal that changes no verdict
was not found in 60 schedules, so other bytes under a used name now come more often. A deletion that takes frames that it never saw was not found in 56, so frames now follow a purge more often: 3 of 40 find it.

## Wrong guesses

- A refused connection is not a PUT without an answer, if the buffer is still starting. That false alarm "found" a planted bug, so the search now demands the bug's own promise.
- We expected `accept-failures` to end every stall. A program that has never succeeded stalls its pass for good, as the documents say, so the simulated operator cancels it.

## Harder links

The testbed had shown live frames waiting 69 s, where the simulation showed 7. Its connections ran at full speed from their first byte. With connections that learn their rate, and
no other change, the same code gives a median transit of 3.4 s and a worst of 66, where the testbed gave 3.6 and a 99th percentile of 69. The model has three constants, chosen from the testbed's figures before it was first played.

One warning came with it. Making one more map draws on the seed, and that alone made `random-20814` break promise 6. So that schedule passes by its timing, and not with room to spare.
