# A task is a group over a span

## The problem
A program saw one frame of one stream, but a particle crosses many. With real hits from 69 modules, coincidences could be found only by downloading every frame.
A run's calibration was a shell pipeline. Both need a task of many inputs, and neither should need a second kind of lease or commit.

## What was built
A pass has three more keys, and [one package](../internal/model/task) turns them into sets of numbers. The dispatcher still sees series of numbers that are due, claimed and done.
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

## When a task does without an input, and what marks its result

This is the detail behind [docs/passes.md](../docs/passes.md).

If a run is [ended by force](../docs/operations.md#correct-a-runs-end) before frames that already have results, those results are neither counted nor listed. If a corrected end
changes which results come before a cursor, that cursor is refused with 409, and a listing or a follower ends with an error. List the results again from the first.

A task is addressed as a frame is: its stream is the group's name, and its frame is the first of its span. A pass's `due` and `done` count tasks.
`--streams` then names groups, and `--frames` selects every task that has one of those frames. `where` shows the tasks that a frame goes into, and takes a group's name too.

A task starts once each of its inputs is at one site or is known not to come, so it runs at a site that has all that can be had.
A pass with an `input` follows that pass as its results are committed. It never divides one of that pass's tasks: its span is a multiple of the input's, and is the input's if it would be shorter.
If the input, or a pass further up the chain, is cancelled, the pass stalls, and should be cancelled too. It also stalls, even with all its results, while such a pass
conflicts with [its run's opening](../docs/passes.md#the-prompt-passs-program-and-parameters). A task may have 65,536 inputs, from about 1,400 streams. Join more than that in steps.

That wait begins when another stream reaches the frame's number, or any reaches a later one of its task, or the run ends. A stream that jumps far ahead may have sent a wrong number,
so it counts only once it has gone on from there for half that wait. Each keeper counts it on its own clock, and begins again if it restarts.
If the detector stops in the middle of a span and nobody ends the run, the rest of the span is `unknown` once no stream has got a frame further for that long. That is not done for a span that takes over half of `deadline`, such as a whole run.
If the run then ends without those frames, the result is whole, though its `missing` still counts them, since the program was told of them.
While the sites cannot hear each other and both reach the ledger, the wait is twice as long, so that a site which has the frame can take the task up.
A task none of whose inputs is at the site goes on waiting, and so does every task of any other pass. The prompt pass's `span` should be much shorter than `deadline`, which still counts from each frame's close.

A pass that has all its results is not `complete` while one of its frames is neither in a store nor recorded as lost. So `wait` goes on waiting for a dead buffer, and `RUN:PASS` says that the output is not ready. The results can be read meanwhile, and an output can be named by its path.

A result never changes. It is listed as `incomplete` if

- a missing input turns up after all, a redo succeeds where its input had failed, or a stream that joined its group later has frames in its span;
- the run's end is corrected so that its task has more or fewer frames;
- `butterfly redo WORKER` names its worker, unless the redo gives the same bytes;
- an output that it read, as an input or as a [file](../docs/passes.md#files), or a failure that it did without, is that of an incomplete result;
- or its own output cannot be read, and the replacement is incomplete.

It then has a command in `redo`, which `results` and `export` show. `wait`, `verify`, `get`, `file get` and `results --follow` print it and exit 3, `export` exits 3 too, and the Go and Python clients' waits and followers fail with it. The pass's state stays `complete`.

Run that command, wait for the new pass, and look again. For the prompt pass or one of the cluster file's, ask an operator to run it. In a chain the commands come from the top down: first those that redo the incomplete inputs, and then the task's own.
Once a redo of the task is whole and can be read, `replaced_in` names it and `redo` is gone.
`get` then fetches the replacement. A follower fails if a result was replaced in this way after it was listed, or before the cursor from which it resumed.

A redo reads the redos that its incomplete inputs and files had when it began, and its provenance names them. Any other pass reads the incomplete outputs themselves, and is marked in turn.
A redo has only the tasks that were redone, so do not give it to another pass as its `input`.

An output that cannot be read is not missing. It is [made again](../docs/passes.md#outputs-that-cannot-be-read), and the tasks that need it wait, and then read it or its replacement.
The result records which, and is incomplete if that one is. Its [provenance](../docs/passes.md#what-made-an-output) names both.

A pattern that matches nothing, groups that overlap, a circle of inputs or a task that is too large is an error that begins nothing. Nodes refuse such a file, and a run cannot be opened with a prompt pass
that the rest does not fit. A task over a whole run may turn out too large only when the run ends, or when it has all its inputs. Its pass then stalls.
Only a task's inputs and slots are counted beforehand. Whether its bytes fit in [a worker's scratch directory](../docs/programs.md#several-inputs) is found out by trying.
