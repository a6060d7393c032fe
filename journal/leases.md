# Leases, backups and blame

Only the commit keeps a result single. So leases can be cheap: in one keeper's memory, on its monotonic clock, and wrong now and then at the price of an attempt.
Figures marked *story* come from the virtual-time tests in `internal/keeper/dispatch`, with one constant or rule changed at a time. The others come from drills on one overloaded machine.

## One message, with everything in it

A worker has one call: it says all that it holds, and the answer says what to start and what to drop. We considered the usual four (lease, renew, finish, fail), and
did not build them: each needs its own answer to "what if it was lost, or the keeper restarted?". With one level-triggered message, a lost answer is given again, and a
keeper that has never seen the worker adopts its running leases and finished outputs from the first heartbeat. Handing a lease back is leaving it out.
The cost is a list of up to all its slots in each heartbeat, and about three calls a frame.

A worker breaks off a waiting poll when it has news, but never the poll that carries news. Otherwise a worker with many slots could cancel every call before its answer came.

When a dead keeper's claims lapse, everybody sees the frames come free at once, while their workers are still on them under a new keeper. So for 250 ms only a keeper that has
the attempt may claim a lapsed frame. *Story:* without that, 2 of 24 frames were done twice after a keeper's death, and 3 of 6 after a worker's move; with it, none.

A worker's process is named by a hash of its certificate's name and a secret of its own. At first a keeper adopted any attempt whose name began with that. No worker could report another's
attempt, but it could make up one of its own, at a frame that another was processing, and win (`TestAWorkerCannotReportWhatItWasNeverLeased`). So leases are now sealed. Weighed on paper:

| Option | |
|---|---|
| Adopt nothing | Every running frame is done again when a keeper is lost, or a worker moves |
| Leases in the ledger | A write for each attempt |
| A signature, with the keeper's own key | No new secret, but the certificate of a keeper that is dead has to come with it, in every heartbeat |
| **A MAC, with a key for each site** | Eight bytes a lease. `init` derives the key from the authority's, so there is nothing more to keep safe |

A worker is still trusted with the physics of the frames that it is leased.

## When is an attempt hung?

Work times have a long tail, a slow frame is as slow on the next worker, and steady.yaml allows 1% of waste. *Story:* 1,440 frames, log-normal with a mean of 2 s and sigma 1.

| A backup starts after | Attempts wasted |
|---|---|
| three times the mean | 88 (6%) |
| the longest of the last 256, and at least 5 s | 22 (1.5%) |
| **twice that longest**, and at least 5 s | 2 (0.14%) |

The rule needs no model of the program. It is slow to notice a hang, but most lost attempts are not hangs: they are silent workers, which expire after 3 s.
Not handled: if every frame suddenly takes much longer, each gets a backup until the first of them finishes.

## Whose fault is a failure?

The first plan blamed a frame once it had failed on a few workers, all of which then went on to finish some other frame. Taken literally, that has two holes.

- A worker is benched for failures in a row, and oldest-first hands it poison frames in a row. It would be benched for the frames' fault, and they would never be convicted.
  So nothing is inferred from streaks. After any failure the worker is probed on a frame known to be good, and only a failed probe benches it. A black hole then eats one real frame a slot.
- Three failures can fall within milliseconds, during a hiccup of something that one frame depends on, and all be confirmed later. So the third attempt waits until the first two are confirmed.
  *Story:* without that, a frame that fails for one second is committed as failed. An outage that outlasts a probe still convicts it, unless the probes fail too.

We had put in the second rule against a short outage of *every* frame. Taking it out showed that the probes already cover that, and that its first test could not fail.
Two other stories also passed with their rule taken out, and were tightened.

A poison frame costs three attempts and three probes. In one-machine.yaml, two poison frames, a black hole and all its other faults cost 16 attempts beyond 2,872 results.
A keeper with one or two workers cannot find three. It gives the claim back between tries, so that other keepers get a turn, and then uses the same worker again. Strikes are not shared between keepers,
which would take ledger writes for a rare case. So small clusters take longer: at worst 9 s in a drill with three workers and then one, and 40 s in a *story* with one worker where half the frames were poison.

Benching is for each pass. Otherwise a later pass with bad parameters would bench the workers from the prompt pass, or have its failures confirmed by the prompt pass's successes.

## A frame that kills its worker

Such a frame was tried for ever. No worker is left to report it, and silence is also what preemption looks like, so a count of deaths cannot do: in a storm, a long frame is lost with worker after worker.
But preemption does not wait for the frame. So the keeper holds a suspect back, sees whether workers die without it, and then whether one dies with it (`fatal.go`).

*Story:* `FuzzPreemptionFailsNoFrame`, ten minutes in which a tenth, half or all of the workers are killed every 2 to 12 s, regularly or not, with frames that often outlast them.

| A frame fails after seven deaths | Schedules in which a sound frame was failed |
|---|---|
| in a row | 111 of 200 |
| unless other workers were lost meanwhile | 6 of 200 |
| the last four of them after rests that double | 0 of 200 |
| **both** | 0 of 1,500 |

The rests do the work. The other rule is kept because it ends a sound frame's rest as soon as preemption shows, and because rests alone leave a chance that an endless storm would meet. That chance is
still not nil for a keeper with one worker, which is why rests are longer there. A program that kills every worker fails no frame, and goes on killing them.

At first a keeper kept its claim through the rests, and they had no bound. The [verification](verification.md#findings) killed the workers of a sound frame six times, and it waited 288 s beside free workers; a longer one would have
missed its deadline. Now other keepers may have it, and a rest ends at half of the time that is left, and then proves nothing. Deaths are not shared between keepers, so that has a price. With six keepers of ten workers:

| The frame kills its worker | The claim is kept | **It is given back** |
|---|---|---|
| at once | 7 workers, 58 s | 23 workers, 94 s |
| after 10 s | 10 workers, 7 minutes | 38 workers, 8 minutes |

(The table before was made with the claim kept; with it given back, 500 of those schedules failed no sound frame.) Two more things went wrong on the way, one on paper. Fatal frames that close together would each have taken the others' deaths for preemption, for ever. And a slow one got a backup during its trial, whose death set its count back.

## What later passes leave free

Prompt frames arrive in bursts, and should not queue behind a later pass. But a later pass has a deadline too. *Story:* steady's shape, with a second pass begun after 60 s.

| Slots left free | The prompt pass's worst added wait | The later pass catches up within 55 s |
|---|---|---|
| none | 0.92 s | yes |
| **a tenth** | 0.65 s (0.21 s with no later pass) | yes |
| a quarter | not measured | no |

Little is needed, because a prompt frame takes the next slot that comes free. That fails if the later pass's frames are long, so after a tenth of the deadline
without a slot, the prompt pass evicts the youngest later attempts. At first that held only for frames in the backlog: one that had failed once waited
as long as the later pass's frames took, if no other keeper had workers. Reading found it, and a story showed it.

**Later passes share.** They used to go in the order of their runs and names, so a broken one was not even tried for 222 s, behind another's backlog (F7 in [the independent check](verification.md#findings)).
*Story:* three passes with endless backlogs, and frames of 20, 2 and 5 s.

| Who claims a free slot | Shares of the slots |
|---|---|
| The oldest pass | all, none, none |
| The one with the fewest frames in hand takes all that are free | 0.07 and 0.18 for the two quick ones: frames that begin together end together, so the passes took equal turns, of unequal length |
| **The one with the fewest slots takes its part of those that are free** | 0.36, 0.30 and 0.31 |

## Bugs found

- `FuzzMishaps`: a worker that came back from another keeper with its slots full was also given the grants that it had missed.
- By reading: a claim that was won although its answer was lost stayed held for good, if the keeper's last free worker left just then and the run had ended. The story failed before the fix.
- By a later reading, each with a story that failed. Three outputs that could not be copied, and were then destroyed, filled a frame's attempts for good: it waited for
  some other keeper to have workers. One is now given up after a quarter of the deadline. And if a worker that was thought dead turned up while its frame's failure was being committed, the ledger's answer went to its attempt, so the failure was never tried again.
- [The independent check](verification.md#findings) saw five running attempts thrown away after both of a site's keepers had restarted (F13). A worker had moved to one, and said farewell to the other, which no longer knew
  those leases and so marked them as unwanted. A second later the worker moved back, and was told to drop them. The checker suspected that they had never been delivered; the worker's free slots showed only that they were gone, and a story showed why. A farewell now revokes nothing.

## Size

`BenchmarkTenHalcyons` plays 2,400 frames a second on 60,000 slots and six keepers in virtual time, and darkens a site half way. In one run, the tables took about 40 CPU seconds in all, for
a minute of frames and a minute of settling: roughly a tenth of a core a keeper. That leaves out garbage collection, the wire and the ledger. The worst added wait was 33 s, with 10 s of work a frame. We take that to be a
long frame that had nearly finished at the dark site, since the work lost with a site counts as waiting; only doing every frame at both sites would avoid it.

## Every rule for a failing or slow attempt

This is the detail behind [docs/programs.md](../docs/programs.md).

| What happens | What Butterfly does |
|---|---|
| The program fails on a frame | Tries another worker at once. If the first worker then succeeds on another frame, the failure is a *strike* against the frame. If there is no frame for it, or it has failed three in a row for each slot, it gets a *canary*: a frame that is known to be good |
| The frame has two strikes | Tries it once more, at the other site, when the program has [got past it](../docs/passes.md#when-a-pass-stalls). A third strike commits `failed` as its result, with the reason. Mend the program and `butterfly reprocess` |
| It fails at random | For a quarter of `deadline` after a frame has succeeded in spite of a strike, that keeper commits a failure only at the twentieth strike, or when it has had the frame for that long. Any third strike waits 5 s for such a sign, or a sixtieth of `deadline` if that is less |
| It fails on good frames too, on one worker | Quarantines that worker for this pass, and tries it again at least every 8 s. Nothing counts against any frame |
| It fails on good frames too, everywhere | Commits nothing. The pass says `stalled`, with the reason, in `butterfly status`, the log and `butterfly_dispatch_stalled_passes`. It goes on by itself once the cause is mended; a new build [may need a switch](../docs/passes.md#when-a-pass-stalls) |
| It stops working on new frames, but not on old ones | Commits ten failures at most, and [defers the rest](../docs/passes.md#when-a-pass-stalls) for half of `deadline`, while the pass says `stalled`. Then it commits them as [suspect](../docs/passes.md#suspect-failures). If most streams still have two successes in a row now and then, the failures are committed |
| It takes the whole worker down | After four such deaths, its keeper lets the frame wait for twice as long as those workers lasted on it, and doubles that with each strike. The wait is divided by the number of its workers that outlive them. With fewer than two, other keepers may try the frame meanwhile. A further death is a strike if the worker had lived far longer than that, processed another frame, and died as soon as the others had, while hardly any other worker was lost |
| It dies of one of those signals | Takes that for preemption, three times for each frame. After that it is a failure like any other, and so a strike only if the worker stays and succeeds on another frame, which a preempted one does not. SIGKILL does count, since that is how a frame dies that needs too much memory |
| Its worker is killed, or falls silent | Gives the frame to another worker: at once if the worker's connection closed, and otherwise after 3 s |
| It takes twice as long as the longest of the pass's last 256 frames, and at least 5 s | Starts a speculative attempt on another worker. The first to finish wins. Until a keeper has timed 32 frames, it waits for at least a quarter of `deadline` |
| It outlasts both `deadline` and twenty times that longest | Kills it, and counts a failure, but never within its `timeout`. In a later pass with `groups`, `span` or `input` and no `timeout`, only tasks of the same group and length are compared. With none, it runs on until `pass accept-failures` |
| It has never finished a frame, and runs for a quarter of `deadline` | The pass says `stalled`, and gives way to other prompt passes. A prompt pass's attempts are started again after `deadline`, and then after twice as long each time. Nothing counts against any frame |

The three failures are on three different workers if the frame's keeper has that many. If not, the frame is offered to the other keepers
between tries. `butterfly where` lists a frame's attempts.

A frame that brings down its whole worker costs about seven workers, with all that they were doing. Where a keeper has ten workers or more, its result takes under a minute, plus about eight times as long as the program lasts on it.
Where keepers have fewer than three, or it is its pass's only task, it costs up to seven workers for each keeper, and takes 25 times as long or more. So give the program a `memory` limit.
