# A failure can be suspect

**The problem.** A program that breaks on new frames looks like a run that ends in bad frames ([887](bug-887-a-broken-program-fails-its-frames.md)), and a site whose
machines cannot process a frame looks like a bad frame ([886](bug-886-one-site-fails-sound-frames.md)). A result is due either way, so sound frames were committed as plain failures, and `wait` exited 0.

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
