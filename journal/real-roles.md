# Simulating the real roles

**The problem.** [The first simulation](simulation.md) ran the decisions inside 1,500 lines that imitated the roles. The real wiring was 5,200 lines with four tests of its own,
and [most bugs](review.md) had been there. Every change to a role had to be made twice, and nothing checked that it was.

## Two ways

| Option | |
|---|---|
| Roles as state machines that take events and return actions | Reasoned about, not built. It replays by construction, and would be about as cheap as the first simulation, a tenth of a CPU second a schedule. But it means rewriting every role without goroutines, and the code that carries out the actions (HTTP, timeouts, the disk) would again be outside the simulation |
| **The roles as they are, in virtual time, over a network and a filesystem in memory** | Built. The product gained `node.Env`, with three fields, and a way to hand a keeper its ledger. A schedule costs 2 to 3 CPU seconds, some twenty-five times as much |

The first simulation's journal had turned the second way down, on paper, because Go's scheduler would decide part of each run. That is true of `testing/synctest` alone.

## Making it replay

`go build -overlay` may replace files of the runtime, for one build. The edits are about twenty lines, and one added file of two hundred.

- **One goroutine has the turn** until it waits for another or for virtual time, and the seed draws the next. We had first thought of `GOMAXPROCS=1` with preemption and the collector switched off. With a turn, neither matters, and the order is shuffled too, where Go's own is nearly always the same.
- **A wait for a mutex lets time pass.** Otherwise a lock held across a sync or a write stops the clock, and `net/http` holds such locks itself.
- **Maps hash a pointer by a name drawn from the seed**, not by its address. A context keeps its children in such a map, so this decides the order in which they are cancelled.
- **Goroutines and timers belong to a process**, which can be stopped. That gives a true SIGSTOP and SIGKILL. Without it, a "paused" keeper's timers would go on, and the code that notices a pause would never run.

The price is a dependence on lines of Go's source. An edit whose text is gone stops the build with its name.

## Where to cut

| Seam | |
|---|---|
| At `wire`'s calls and transfers | Not built. In a profile of six schedules HTTP/2 took 31% and handshakes 10%, so it would be about twice as fast at best. But pings, watchdogs, pools and the cost of a new connection would be imitated again, and those are what a new link design must be judged on |
| **Under HTTP, at `Dial` and `Listen`** | Built. Handshakes are real, so roles and tokens are checked. After them the overlay sends plain bytes |

## Frames of 50 MB

Real ones would need gigabytes for each schedule. So a byte stands for a KiB: the network counts a frame's filler 1,024 times, and the overlay sets `frame.KiB` to 1, which shrinks the roles' few limits on bytes.
That is why encryption is off. A TLS record of 16 KiB would stand for 16 MiB and arrive in one lump, and the network could not tell filler from a header.

## What became of the old tests

| Test | Now |
|---|---|
| `TestRandomFaults` | The same generator, so a seed has the same cluster and faults. Connections carry 25 to 80 MB/s, where all had 80. Fewer seeds in CI |
| `TestRestarts` | The same. Frames that are sent twice now all reach the buffer, where the model passed on only destroyed ones. Fewer seeds in CI |
| `TestOldBugs` | Its nine schedules, and 613 and 739 of the full buffers, are files in `testdata`. Their timing differs on the real roles, so we do not know that each would find its bug again |
| `TestASeedDecidesEverything` | Compares a hash of every message's time and bytes |
| `TestPlantedBugsAreCaught` | Edits the real source. Six of the seven bugs are the same. A result shown without the ledger became a second result let into the mirror. Two are new |
| `TestFullBuffersOnShortLinks` | The same, with the same plain sender, on connections of 80 MB/s as before |
| `TestHalcyon` | **Smaller.** The same limits and the same frames, but CI plays a tenth of the streams where it played all, and the five minutes of darkness on an eightieth where it had a tenth. The whole size needs `-long`, and the long failures have an eightieth |
| The four stories, `TestAHotBufferGetsItsShareAfterAnOutage`, `TestPinShare` | The same. In the story of the rotten copy, the cut begins at one second, still before the first frame: a new cluster now begins its ledger only once every store has answered |

The checkers are the old ones, but they read a keeper's public answers where they read its memory. Three could not be carried over to the letter.
A false `destroyed_saved` record is looked for on the stores' disks, once a second. A store that drops an extra copy is excused damage of the last 5.5 s, where the model knew the instant at which it had asked.
And whether a keeper may have given a store up is worked out from the faults. New are that an acknowledged frame is durable, that a restart loses no durable copy, that every copy has the bytes that were sent, that no listing repeats a result, and that no node exits.

We meant to use the drill's scenarios and judge, so as to have one checker for each promise, and did not. The judge sees only what clients see. It cannot tell that a frame was called saved a moment too early, unless a fault then destroys it, and that is most of what the old checkers demanded.
