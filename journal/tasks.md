# A task is a group over a span

## The problem
A program saw one frame of one stream, but a particle crosses many. With real hits from 69 modules, coincidences could be found only by downloading every frame.
A run's calibration was a shell pipeline. Both need a task of many inputs, and neither should need a second kind of lease or commit.

## What was built
A pass has three more keys, and [one package](../internal/task) turns them into sets of numbers. The dispatcher still sees series of numbers that are due, claimed and done.
All that it has learnt is that a lease can carry a *scope*. The options that lost below were reasoned about, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| What is a task's number? | Its place in its group: 0, 1, 2. The public surface converts to the first frame | The first frame everywhere. It needs no conversion, but with a span of 10 a run's results are 3,600 ranges a group, in every inventory and done set, where they are now one |
| Who says what was missing? | The keeper, as it grants the lease. The scope is under the lease's MAC, so it moves with a worker to another keeper, and it is committed with the result | The worker's word, which would let a faulty one hide a gap. Working it out at the commit, by when an input may have turned up that the program never saw |
| What does a result keep? | The places of the missing inputs, and how many frames the span had | A count. It cannot say whether *that* input has turned up, nor show that a corrected end has made the last task too short |
| When does an unknown input stop holding a prompt task? | When it has been out of reach at every look for 0.45 of the deadline | When the task is that old. In a backlog, a store that only restarted would then cost hundreds of tasks an input |
| Where does a task run? | At a site that has every input which any answering machine has. Repair already brings the rest, at a higher rank for frames that workers wait for | Reading inputs across the link, which would need permits at the other site, and would carry those bytes twice |
| Which tasks does a change affect? | The run's, all worked out again ten times a second at most | Following each series to its groups and on through the chain. 240 streams with a hundred gaps each take 1 ms, so there is little to save |
| How does every run get its chain? | In the transaction that begins its prompt pass | A loop that begins what is lacking. It would need a rule to keep a new cluster file from reprocessing a year |

A pass's input must have begun before it, so no circle can form. A group's streams are fixed when its pass begins, so every keeper numbers its inputs alike.

## Figures
All are from one shared machine of 32 cores, with a load above 50.

| | |
|---|---|
| Slices of 240 streams, 1 kB frames, real processes on loopback (`BenchmarkSlices`), two plays | Added wait 0.19 s and 0.15 s at p50, where the aim was 2 s. The worst were 22 s and 1.6 s. The machine's load reached 300 in the first, but we did not prove that to be the cause |
| One task over 7,200 frames, and one over as many outputs | 1.2 s and 1.4 s from beginning the pass to its result |
| A chain of two passes, each with 0.3 s of work, simulated with the WAN | Ready 1.4 s after the last prompt result |
| A dark site, a dead buffer and preemption at once, simulated, with a deadline of 60 s | The slowest slice took 27.6 s. Eight lacked inputs, and all eight were listed as incomplete once the buffer was back |
| One frame a task, before and after, simulated with 60 streams | Median added wait 0.631 s and 0.632 s. On real processes keepers used 5 to 10% more CPU in two noisy pairs of plays, but a profile puts the new code below 1% |

Of 200 random schedules, with 21,097 tasks, one failed. In seed 113 a lost ledger's restore was refused for good, because its keepers had failed to back up a pack that was lost with it.
That refusal went in ea0036c5, and the seed passes since, as do 60 further ones. Three planted bugs were each caught: a missing input that is left out of the list, one that is not counted, and a wait that is too short.

## Under faults, in CI
The independent check's part `tasks` already judged such passes on real processes, so `scripts/drills` plays it beside the scenarios. Teaching the drills would have meant a second judge of the same promises.
Its filesystems are in memory, so the drills' use of the disk cannot stall it. It allows 15 s for a catalog or a failover, 60 s for a prompt task that waits 27 s, and two minutes for a recovery.
The tightest allowance is 5 s, for a frame to be copied or heard of. It held in 3 min 39 s with 3.3 cores, under `nice`, at a load of up to 50 on 32 cores.

## A wrong guess
A lease first named the committed checksum of every output that it reads, and was given back if one could not be looked up in half a second. But a pack holds 17 frames of each of Halcyon's streams,
so one stream of an old run lies in 2,100 packs, and its task would have been given back for ever. Stores give out only winners anyway. The checksum is now a second guard, for as many inputs as time allows.

## What is left
- A result does not record that it read an output's replacement. Its provenance names both, and says that it cannot tell.
- With a store down at each site, a task whose inputs lie on both waits until one is back or `store_grace` is over. Single frames would not.
- While the sites cannot reach each other, the one that lacks some inputs may give up on them, although the other has them all and is merely busy.
- No scenario can have such passes.

## On a quiet machine

`BenchmarkSlices`, three plays: the added wait of a slice of all 240 streams was 0.11, 0.12 and 0.13 s at p50, and 0.30 s at worst.

Whether one frame got slower is not settled. `butterfly-lab bench overload`, offered 300 frames a second on two cores, finished 84, 173 and 127 a second before tasks, and 190, 121 and 187 after, which is too noisy to tell.
Offered 1,200, it finished 76, 53 and 111 before, and 95, 74 and 66 after. So Butterfly still does not bear overload: the aim there is 0.9 of its best.
