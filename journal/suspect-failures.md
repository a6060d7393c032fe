# A failure can be suspect

**The problem.** A program that breaks on new frames looks like a run that ends in bad frames ([887](bugs/bug-887-a-broken-program-fails-its-frames.md)), and a site whose
machines cannot process a frame looks like a bad frame ([886](bugs/bug-886-one-site-fails-sound-frames.md)). A result is due either way, so sound frames were committed as plain failures, and `wait` exited 0.

**The decision.** The failure is committed in time and marked. What becomes of it is worked out from the pass's redos, so no result changes and no pack is rewritten.
The mark is one optional column of a pack, and a third set in its summary, so counting suspects reads no pack.

| Question | Options | Chosen, and why |
|---|---|---|
| When does the redo begin? | At once, and let it stall. Or when a canary on a suspect frame succeeds, or the program gets past the frames | The second. A stalled pass sends every worker a canary every 8 s, and keeps its run from being deleted. One check at each keeper costs at most 10 attempts in 10 deadlines, measured |
| What proves the workers in a redo of nothing but bad frames? | Take failures on trust. Or use good frames of the first pass as canaries | The second, since on trust a program that breaks again would fail sound frames for good |
| Is the pass `complete`? | `running` until redone. Or complete and not whole | Complete. Every frame has its result, which is what that word has promised |
| Does `failed` count suspects? | | No. It would have to shrink when a redo succeeds, and "at most ten failures" would not hold |
| A program that fails on good frames too | Commit suspects near the deadline. Or stall, as before | Stall. There is no doubt to record: the fault is known to be the program's, and a redo would only add work |

**An attempt at each site.** Strikes now travel in the keepers' census, which runs twice a second anyway. I had expected to need the ledger, but a lost report costs only an attempt.
A frame with two strikes is left to the other site, whose attempt is the third. That replaces the rule by which a keeper compared how far its workers had got.
Since a keeper no longer counts from nothing, fewer attempts are wasted. These are virtual-time plays of `internal/keeper/dispatch`, which give the same figures every time:

| Case | Attempts before | After |
|---|---|---|
| 180 bad frames at a run's end | 2,075 | 1,404 |
| 20 bad frames on a busy farm (wasted) | 121 | 94 |
| 640 bad frames in mid-run (wasted) | 4,183 | 3,768, but the worst wait rose from 37 to 41 s |
| Four deadly frames, three workers a keeper (workers killed) | 39 | 43 |

A site that does not answer the census is owed nothing, and the failure is plain. Otherwise every bad frame of a two-hour outage would keep its pass from being whole.

**What went wrong on the way.**
- The test of wholeness skipped inputs that no redo covered, so a sum over suspect failures passed for whole. `TestSuspectFailuresAreRedoneOrAccepted` found it.
- The wait for the other site first ran from the second strike. A frame that hangs or kills workers outlasted it, and truly bad frames became suspect. It now runs only while nobody has the frame.
- Then a frame that hangs got no result at all, at a keeper that had timed no attempt and so had no limit. Such a keeper now times a canary.

**What it costs.** More than ten bad frames at the very end of a run stay suspect until somebody accepts them. A site that has workers but lacks a bad frame delays its failure by a quarter of `deadline`, and that failure is redone once the frame arrives.

## When a pass stalls, exactly

This is the detail behind [docs/passes.md](../docs/passes.md).

| The reason says | What happened | What to do |
|---|---|---|
| fails on every worker | It fails even on frames that it has processed before, or has never succeeded in this pass. No failure is committed | Mend the cause. If it has never succeeded because all its tasks are bad, as in a retry of failed frames, run `pass accept-failures` |
| fails on most frames | It works on old frames, but not on most of the new ones. See below | Mend the cause or pause the pass, within half of `deadline`. If the frames are bad, wait, or run `pass accept-failures` |
| workers keep dying | A frame has lost four workers, and nothing has succeeded since the first. See below | Mend the cause. If it has never succeeded because all its tasks are deadly, run `pass accept-failures` |
| keep being handed back | For a quarter of `deadline`, or 5 s if `dir` is too large to copy, workers could not fetch an input, start the program or store an output, and no task got a result | Mend the cause that the reason gives |
| hangs, or is very slow | An attempt is overdue, and no frame has been finished for a quarter of `deadline`, or for twice the longest recent work time if that is more | Mend the cause. Pause and resume to restart the attempts at once |
| under names that were taken | The run's number was used again: every stream has a `rejected` frame. After a restore with `--join` or a loss, one conflict is enough, or that machines on empty disks opened the run or took one of its old numbers | Send the new run under a new number. To go on with the older run, run `pass accept-parameters` |

**Deferred failures.** Until a program works again, its breakdown looks just like a burst of bad frames. So a frame's
last attempt waits until the program has got past it: at least half of the streams must have had two successes in a row, at that frame's number or later.
A bad stream therefore needs nobody, and nor does a burst of any length that is followed by two good frame periods. Up to ten bad frames at the end of a run do not wait for that.

A program may fail at one site alone, so the last attempt is made at the other site, if that answers and has workers for the pass.

A frame that has waited for twice the longest recent work time, and at least 5 s, is *deferred*, and the pass says `stalled`. New frames are still tried, and
now and then a deferred one. When that succeeds, all are tried again. If the program is slow, the pass says `stalled` sooner, once a frame that has failed twice has waited for a quarter of `deadline`. A program that fails on frames at random is not noticed in this way, but its frames get [more attempts](../docs/programs.md#what-to-expect).

Every frame is promised its result, so none is deferred for more than half of `deadline`. Then it gets its three attempts, and each failure counts only if that worker goes on to succeed on another frame.
So a program that fails on old frames too never has a failure committed. One that fails only on the new ones has [suspect failures](../docs/passes.md#suspect-failures), unless you mend it or pause the pass in that time.

**A program that kills every worker** is kept from them. Each keeper then tries it on one worker at a time, at intervals that grow to a quarter of `deadline`, and the first success lets the pass go on.
A pass that has worked before is first given a quarter of `deadline`, since heavy preemption looks the same. A pass's only task has nothing to be compared with, so it fails by [its workers' deaths](../docs/programs.md#what-to-expect) alone, but not before other workers have had half of `deadline` to succeed on it.

**A pass without a success** looks the same whether its parameters are wrong or all its tasks are bad, so it commits nothing unasked. After `pass accept-failures` each task fails at its third attempt. Preemption still counts for nothing.
Once the pass has a success, a worker that fails on that task too is taken to be broken, and its failures never count, accepted or not.

### Suspect failures

A failure is `suspect` if it was committed only because its result was due: the program had not got past the frame, or the other site had not taken it up within a quarter of `deadline`.
The pass counts it in `suspect` and not in `failed`. It can be complete but not whole, so `wait` exits 3, and [someone is paged](../docs/runbook.md#suspectfailures).

Each keeper tries one such frame now and then, at intervals that grow from a second to `deadline`. Once that succeeds, or the program gets past the frames, they are all [redone](../docs/passes.md#outputs-that-cannot-be-read) unasked, and so are the tasks that did without them.
Where the redo succeeds, the result's `replaced_in` names it, and the pass counts it in `recovered`. Where it fails again, the failure is a plain one. A pass gets at most eight such redos; after that, use the command in the result's `redo`.
