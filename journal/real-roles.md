# Simulating the real roles

**The problem.** [The first simulation](simulation.md) ran the decisions inside 1,500 lines that imitated the roles. The real wiring was 5,200 lines with four tests of its own,
and [most bugs](review.md) had been there. Every change to a role had to be made twice, and nothing checked that it was.

## Two ways

| Option | |
|---|---|
| Roles as state machines that take events and return actions | Reasoned about, not built. It replays by construction, and would be about as cheap as the first simulation, a tenth of a CPU second a schedule. But it means rewriting every role without goroutines, and the code that carries out the actions (HTTP, timeouts, the disk) would again be outside the simulation |
| **The roles as they are, in virtual time, over a network and a filesystem in memory** | Built. The product gained `node.Env`, a way to hand a keeper its ledger, and a way to watch calls. A schedule costs about 3 CPU seconds, some thirty times as much |

The first simulation's journal had turned the second way down, on paper, because Go's scheduler would decide part of each run. That is true of `testing/synctest` alone.

## Making it replay

`go build -overlay` may replace files of the runtime, for one build. The edits are about twenty lines, and one added file of two hundred.

- **One goroutine has the turn** until it waits for another or for virtual time, and the seed draws the next. We had first thought of `GOMAXPROCS=1` with preemption and the collector switched off. With a turn, neither matters, and the order is shuffled too, where Go's own is nearly always the same.
- **A wait for a mutex lets time pass.** Otherwise a lock held across a sync or a write stops the clock, and `net/http` holds such locks itself.
- **Maps hash a pointer by a name drawn from the seed**, not by its address. A context keeps its children in such a map, so this decides the order in which they are cancelled.
- **Goroutines and timers belong to a process**, which can be stopped. That gives a true SIGSTOP and SIGKILL. Without it, a "paused" keeper's timers would go on, and the code that notices a pause would never run.

Each edit was taken out in turn, and schedules were played twice on a busy machine:

| Without | |
|---|---|
| The turn, though on one thread and with all chance seeded | 7 of 7 pairs differed. Short schedules with no fault had misled us, with 1 of 6 |
| The hash of pointers | 3 of 7 differed; none of the 6 short ones |
| Time passing during a wait for a mutex | All 6 deadlocked |
| Nothing | None of 24 differed |

The price is a dependence on lines of Go's source. An edit whose text is gone stops the build with its name.

## Where to cut

| Seam | |
|---|---|
| At `wire`'s calls and transfers | Not built. In a profile of six schedules HTTP/2 took 31% and handshakes 10%, so it would be about twice as fast at best. But pings, watchdogs, pools and the cost of a new connection would be imitated again, and those are what a new link design must be judged on |
| **Under HTTP, at `Dial` and `Listen`** | Built. Handshakes are real, so roles and tokens are checked. After them the overlay sends plain bytes |

## Frames of 50 MB

Real ones would need gigabytes for each schedule. So a byte stands for a KiB: the network counts a frame's filler 1,024 times, and the overlay sets `frame.KiB` to 1, which shrinks the roles' few limits on bytes.
That is why encryption is off. A TLS record of 16 KiB would stand for 16 MiB and arrive in one lump, and the network could not tell filler from a header.

`TestHeavyBytesBehaveLikeRealOnes` plays one outage both ways. Both caught up in 12 s, and the worst waits were 1.9 and 2.0 s. Real bytes took 20 s of CPU, and heavy ones 1.1.

## What it costs

All on a machine that others were loading heavily.

| Played | Virtual time | CPU | Memory | Worst added wait | Catch-up, and the least that the link allows |
|---|---|---|---|---|---|
| One random schedule, on average | 66 s | 3 s | 0.2 GB | | |
| A sag of 30 s, a tenth of the streams | 3 m 26 s | 73 s | 1.6 GB | 4.1 s | 46 s, 30 s |
| The same at the whole size: 240 streams of 50 MB frames, 314 nodes | 3 m 29 s | 17 m 31 s | 6.6 GB | 5.4 s | 43 s, 29 s |
| Two hours dark, three streams, a link of 2.5 | 2 h 55 m | 16 m 38 s | 2.8 GB | 19.2 s | 54 m 25 s, 54 m 9 s |

So the whole size costs 5 CPU seconds a simulated one, forty times what the first simulation did, and two hours of darkness at that size are out of reach. That is the real loss.
The profile is flat: no function has more than 6%. The other rows of `-long` have not been played.

## What it found

- **A copy stayed on two disks of one store for good** (`bad-disks-1.json`; 3 of the first 40 schedules). While a disk hung, its copy was written again on another. The store shows the two as one, so no keeper asked for a drop. After a long absence that could be a whole disk's worth. The scrubber now deletes the twin of a copy that it has just verified.
- **A catalog left out frames on a buffer's hung disk** (`BadDisks` seeds 213 and 281, 2 of 250). If the disk went out of service before any keeper had heard of its newest frames, `known` stood still while `as_of` moved on. Frames on such a disk now count as seen.
- **A relayed frame was given up though the disk was back** (`bad-disks-213.json`, once the last bug was mended). It came in the last second of a hang, waited ten seconds behind the backlog, and got a 500. Now it goes to the disk first.
- **A new cluster commits nothing until every store has answered once.** That is by design, but a story that cut a site off from the start found it as a wait of 106 s.

The two shortfalls below were measured with the gate. Their tests pass, unchanged, with [the link that replaced it](link-in-pieces.md), which also says what remains of the first.

**Open: behind a full buffer, the real roles refuse more frames late than the plain sender.** The imitation had flattered them. `TestFullBuffersOnShortLinks` fails, and we left its limits as they are.

| 450 schedules, connections of 80 MB/s | Refused | Late | The plain sender's |
|---|---|---|---|
| The imitation | 4,036 | 23 | 4,805 and 31 |
| The real roles | 4,742 | 55 | 4,793 and 25 |
| The real roles, 36 schedules | 408 | 2 | 431 and 3 |
| The same 36, connections of 25 to 80 MB/s (`-connection 0`) | 472 | 12 | 434 and 3 |

Seed 103 also breaks the rule of eight frames. We did not trace the cause. The imitation's transfers began with no request and no handshake, and a frame uses only one connection.
The saved schedules 1259 and 4220 are at the same edge, and fail or pass as changes to the roles shift their timing. 1259 has broken the rule of eight seconds in two versions of the code, by 2.4 s; 4220 once, by 0.5 s.
Ten other timings of each passed. In 1259 the only site is wiped, and the link then carries pinned frames, which free no room, for ten seconds. Schedule 739 broke its rule once, on slower connections.

**Open: catching up after a short outage is slow.** After 30 s of darkness on a link of 2.5, which allows 21.5 s, it took 33 s in one version of the code and 38 s in the next. The limit is 36.9 s, so `TestHalcyon/dark` failed in the second.
Its connections carry 25 to 80 MB/s, where the imitation's all had 80.

With the three bugs mended, CI's 560 schedules of the three random kinds passed. Of 1,600 fresh ones (`RandomFaults` and `BadDisks`, 800 each from seed 1000), one failed:
`RandomFaults` 1248 refuses a frame 9.5 s after a site is back, while the network is lossy. It replays on the code that it was found in, and passed after the next few changes to the roles, which had nothing to do with it.

Our own mistakes:

- The first model of a lossy network drew a delay for every 10 ms of a transfer. TCP keeps order, so every connection was held up all the time, and seeds 20 and 21 broke promise 6. The old model had held up a quarter of the calls, and no transfer. Now a connection's messages are held for a quarter of the time.
- The checker took a frame that a diskless buffer was still relaying for one that had been promised.
- It held a frame that was sent again to the pin that it had had the first time (`Restarts` seeds 205, 233, 311 and 418).
- It gave a keeper no time to hear that a destroyed frame had turned up. A transfer from the buffer's open file had landed 40 s after the frame's release (full buffers, seed 418).
- Two planted bugs went uncaught, because the system mended them. With its log unsynced, a disk rebuilds its index from the data files. With a buffer that believes a store's earlier life, repair fetches the frames first. So the first now skips the sync of the bytes, and the second's keepers are killed.

## What became of the old tests

| Test | Now |
|---|---|
| `TestRandomFaults` | The same generator, so a seed has the same cluster and faults. Connections carry 25 to 80 MB/s, where all had 80. CI plays 400 seeds, where it played 2,000 |
| `TestRestarts` | The same. Frames that are sent twice now all reach the buffer, where the model passed on only destroyed ones. CI plays 60 seeds, where it played 300 |
| `TestOldBugs` | Its nine schedules, and 613 and 739 of the full buffers, are files in `testdata`. Their timing differs on the real roles, so we do not know that each would find its bug again |
| `TestASeedDecidesEverything` | Compares a hash of every message's time and bytes |
| `TestPlantedBugsAreCaught` | Edits the real source. Six of the seven bugs are the same. A result shown without the ledger became a second result let into the mirror. Two are new |
| `TestFullBuffersOnShortLinks` | The same, with the same plain sender, on connections of 80 MB/s as before. It now fails: see above |
| `TestHalcyon` | **Smaller.** The same limits and the same frames, but CI plays a tenth of the streams where it played all, and the five minutes of darkness on an eightieth where it had a tenth. The whole size needs `-long`, and the long failures have an eightieth |
| The four stories, `TestAHotBufferGetsItsShareAfterAnOutage`, `TestPinShare` | The same. In the story of the rotten copy, the cut begins at one second, still before the first frame: a new cluster now begins its ledger only once every store has answered |

The checkers are the old ones, but they read a keeper's public answers where they read its memory. Three could not be carried over to the letter.
A false `destroyed_saved` record is looked for on the stores' disks, once a second. A release is seen when it is durable, not when it is decided, so a buffer whose disk is slow, full or hung gets the same excuse as one that has just woken.
And whether a keeper may have given a store up is worked out from the faults. New are that an acknowledged frame is durable, that a restart loses no durable copy, that every copy has the bytes that were sent, that no listing repeats a result, and that no node exits.

We meant to use the drill's scenarios and judge, so as to have one checker for each promise, and did not. The judge sees only what clients see. It cannot tell that a frame was called saved a moment too early, unless a fault then destroys it, and that is most of what the old checkers demanded.

## The models, schedules and checkers

This is the detail behind [docs/simulation.md](../docs/simulation.md).

| Model | What it does |
|---|---|
| Network | TCP connections with buffers and handshakes. Locations are 25 ms apart. Each site's link is shared equally by the connections that have frames to send, and one connection carries 25 to 80 MB/s. Other messages take time but no room |
| Disks | [lab/memfs](../lab/memfs), under the real `disk` package. A power cut keeps any part of what was not synced. A sync takes about 4 ms. With `DiskSpeed`, a store's disk writes frames and outputs at a fixed rate, and with `PacedReads` its reads share that rate |
| Stores' machines | With `MachineSpeed`, all that a store sends and receives shares one fixed rate |
| Ledger | One etcd that forgets nothing or everything, and can be reached from a majority of locations |
| Processes | A killed one runs nothing more, not even deferred calls. A paused one runs nothing while its timers fall due and its messages arrive |
| Detector and program | A frame a second in each stream, sent once by HTTP. Every attempt gives another output. A pass's parameters may have the program fail: on some frames, on most, or by chance |
| People | They send each command once, to a keeper of either site, through the public interface. In calm they end runs, resume passes and see to stalled ones |
| A worker that lies | It has a true key. It invents a build, names the wrong output or none, or fails every frame |

**Harder links** are options, in [tcp.go](../lab/sim/tcp.go). With `Learning`, a connection carries 2 MB/s until it has been kept busy, and needs two seconds to reach 50.
With `Drops`, a full link shows no delay: it drops up to three packets in a hundred, of small messages too. Both are fitted to what we saw on the testbed, and neither plays TCP packet by packet.

Go's `testing/synctest` gives virtual time, but its scheduler, `select` and maps still draw on chance. [lockstep](../lab/sim/lockstep) therefore compiles the simulation against a runtime with a few edits, given to
the compiler as an overlay. One goroutine runs at a time, until it blocks, and the seed picks the next. Nothing in the Go installation or in the `butterfly` binary changes.

If a new release of Go has changed a line that is edited, the build stops and names it. Go refuses overlays inside its module cache, so the simulation needs an installed Go, not one that `GOTOOLCHAIN` has downloaded.

### Schedules

A schedule is a small cluster, a run of 30 to 80 s, and up to ten faults. Faults overlap freely, except that copies are destroyed only once the last such damage is mended.

| Test | Faults |
|---|---|
| `RandomFaults` | Machines are killed, paused, isolated or lose power. Disks fill, slow down, rot, go back in time or are wiped. A location is cut off or destroyed. Links sag, workers are preempted, messages are held up, connections break, and the ledger stops |
| `BadDisks` | The same, on stores with up to three disks, some of which hang or fail |
| `Parity` | One site is dark, and the other holds frames by parity while its stores are destroyed, rolled back, corrupted or stopped |
| `Failover` | `Random` or `BadDisks` with more faults at the buffers, and a detector that turns to standbys. It keeps each frame until two machines have it, and every frame must arrive |
| `SlowDisks` | `BadDisks`, with a speed of 1.3 to 4 times the data rate for each site's disks. |
| `LostLedger` | `Random` with no emptied or old disks, but the ledger is lost, often in a power cut, and an operator restores it. The operator accepts no loss |
| `Commands` | The same faults, while two more runs are opened, sent, ended, reopened, deleted and undeleted. Passes are begun, paused, resumed and cancelled. A worker lies, and the ledger is lost and recovered |
| `Chains` | The same faults, often with a buffer away for long, while every run gets a chain of passes with groups and spans, and a second run has a prompt task for each slice. Three stories add a dark site, a dead buffer and preemption at once, and destroyed outputs |
| `Restarts` | A site returns with empty or old disks while every other node but the workers restarts. Frames come late or twice. The site may withdraw nothing |
| `ChangingTheCluster` | Random faults, while files are applied that drain, remove and add a store, move streams and add programs. No store is removed with a copy, and all nodes end with one map |
| `FullBuffersOnShortLinks` | A small buffer of 50 MB frames is full behind one link of 1.2. Butterfly must refuse no more than [a plain sender](full-buffers.md), in all or late. |
| `Halcyon` | The three failures, with Halcyon's frames, buffers and work, on a part of its streams. Catching up may take a quarter longer than the link allows |
| `Links...` | A short outage over each of the harder links, a route that grows longer, a jam, and a contest in which the plain sender may wait as long as Butterfly. |
| `NoOverloadOutlastsItsCause` | An outage, on stores that have enough for usual running and no more. Afterwards extra copies must stop, and the debt must fall. `-run SweepPoint -point story=dark,machine=2.75` prints the figures of one such play |
| `BusyDisks`, `AnOutageOnBusyDisksPasses` | A cut or a sag, on disks that can write every frame once but not twice. No frame may be refused, no work thrown away, and few frames written three times. `BusyDisksSweep` needs `-long` |
| `OldBugs`, and the stories | Schedules that once found a bug |

### Checkers

Each keeper is asked for its catalog several times a second, and its results are followed, through the public interface. The checkers hold its answers against what the disks have made durable.
`TestPlantedBugsAreCaught` edits the roles' source to show that they can fail, and `TestRandomSchedulesFindThePlantedBugs` that a search finds those bugs.

| Promise | Under faults | In calm, within three minutes | Planted bug that it catches |
|---|---|---|---|
| 1 | What a catalog calls saved has been in two locations, and is not withdrawn. A restart loses no durable copy | Both sites have the same frames and outputs, and no extra copy is left | An acknowledgement before the sync; bytes that are never synced |
| 2 | An acknowledged frame is durable. No release, drop or disaster takes what it may not | | A pin released early; a store's earlier life believed |
| 3 | A catalog reaches as far as its `as_of`, and what it calls lost is | Every catalog is the truth, and the run has settled | A hidden gap |
| 4 | All keepers list one result, whose output was on two machines. Only the winner is kept | Every frame has its result, and no loser is left | An output on one machine; a second result |
| 5 | A refusal has its durable record, and is never called saved | Both sites list it | A refusal with no record |
| 6 | No refusal once the sites have been able to take all frames for eight seconds | The buffers are empty | No frame is ever held |

These hold too, whatever people do:

- **No acknowledged frame is gone unless the majority deleted its run.** No deletion covers a frame that was sent after it, and none outlasts an acknowledged undelete.
- **No refusal goes unseen.** The buffer's metrics count it, and every keeper that hears the buffer gives a verdict that is not fine within ten seconds.
- **Every result is true to the attempt that it names,** with the pass's parameters and build. None is made while its pass is paused or cancelled, and none changes when the ledger is recovered.
- **Every task has one result, which is true to its inputs.** The program was given each one in order, as its true or committed bytes or named as missing. `missing` counts those, and the result is `incomplete` exactly if one of them survives, or it read a result of which that is true.
- **Every request is answered,** unless its node dies or is paused, and no handler panics.

The deadline of promise 4 is put off by the time for which serious faults last, and no longer.

`FullBuffersOnShortLinks` is not an even contest. Butterfly's buffer lets a frame [wait for room](../docs/wire.md), and the plain sender does not.
