# The first simulation: what it found

This is the story of `internal/sim`, which ran the decisions inside imitations of the roles. [A simulation of the real roles](real-roles.md) has replaced it.

The drills play real processes, and a hundred scenarios take a morning. The decisions do no I/O, so they can also be run over a model, at about a tenth of a CPU second a
schedule.

**One choice.** The shells could have been run too, under `testing/synctest` with a fake network. That would test more code, but Go's scheduler would then decide part of each run, and a
seed would not replay. So the model has shells of its own, and the rules that had been in the real ones (dropping, raising a mark, deciding outputs, placing records) moved out to
where both call them. The price is that a change to a shell must be made twice. That was weighed on paper; only this was built.

## Bugs

None lost a saved frame or gave a frame two results. Each is kept as a test in `lab/sim`.

| Found by | What happened | Fix |
|---|---|---|
| Seed 21 | After both sites had been away, a full buffer sent its oldest frames first. Those are pinned, and free no room until *both* sites have them. It refused for nine seconds more, with both links full | In a crowded buffer, old pinned frames give way |
| Seeds 1259, 4419 | The first fix began at three quarters full, too late for the copies already on their way. The second ordered only one buffer's own frames, and its pinned ones still crowded out a neighbour's | From half full, and by class at the gate |
| Measuring the pins | First copies did not wait at the gate, so after an outage all backlogs shared the link by connection. The hottest buffer got less than its own rate, and refused a frame 36 s after a site was back | A backlog waits at the gate, oldest first (`gate.Overdue`). The worst wait after a 60 s outage fell from 97 s to 70 s |
| A catch-up of 8.5 minutes where 3.3 would do | A piece is an eighth of the gate's window, and the window follows the rate. With few transfers on an idle link, each shrank the other. One 50 MB frame took two minutes to repair | The last few transfers share the whole window: 7 s |
| Reading `custody`, then a written schedule | A first copy rotted before it was doubled. The buffer went on believing its store, and repair leaves a buffer's frames to the buffer. With the other site dark, the frame had no result until that site returned: 114 s here, and two hours in a long outage | After three failed extra copies, the source is asked for again: 12 s |
| Seed 516 | A keeper showed frames as saved while none of its stores could record that. After a restart it withdrew them for a moment | A new keeper takes a buffer's word too |
| Seed 20814 | A buffer orders an eighth of itself at a time, here three frames. The gate saw no more waiting, and gave a fifth of a short link to pinned frames that free no room. A frame was refused ten seconds after a site was back | While first copies wait in a crowded buffer, its pinned frames that no site has are withdrawn |
| A profile at true size | Of an output's two copies in one site, the first by name became the primary, unless only one had been heard of. Where that was not the home, both stores could end with every other output, for good | The home's copy is the primary |

Random schedules did not find the rotten copy, since their checker excuses a late result near any serious fault. It is the weakest of the six checkers.

Seeds 4220, 5057 and 5505 also refused frames needlessly, two of them on links of about 100 kB/s. They pass since the changes above, but which one cured them was not worked out.

Seed 4419 failed once more, for a second reason: a buffer was nearly full after an outage, one site was away, and at the other its store lost power. It took 3.5 s to notice, and
refused a frame that a neighbour could have taken. A crowded buffer now turns to another store when one has acknowledged nothing for three quarters of a second. A flat limit cured that seed and
broke seed 1259, whose 50 MB frames take that long anyway, so the limit grows with the frame. Moving only first copies was not enough either: the extra copies waited at the same dead store.

## True size

**Catch-up got worse when backfill went to pieces:** 1.38 of the ideal at link 1.5 and 3.2 at 2.5, from 1.05 and 1.47. A fetch has one piece of 4 MB on its way, so it moves about 30 MB/s however idle
the link is, and a keeper had 256. After a minute dark on a link of 30 GB/s, which allows 43 s:

| Fetches in flight | 256 | 1,024 | 2,048 | 4,096 |
|---|---|---|---|---|
| Catch-up | 135 s | 59 s | 49 s | 49 s |

So the budget was the whole reason. A flat 2,048 would lengthen every report of a small cluster, and larger pieces would undo [why there are pieces](backfill.md). A site now has 128 for each store, and a
keeper at least 256. The two rows came back to 1.05 and 1.09, and the short true-size runs now fail if catch-up is slow. Real processes have not been run at this rate.

**Playing ten hours.** We wanted the simulation five times cheaper, and got less than two: 0.21 CPU seconds a simulated one became 0.12, and 0.35 became 0.2 to 0.3 in a repayment. The profile is flat, and mostly
waits for memory. Sets now return an operand when nothing changed, the view and the planner keep lists where they sorted maps, and claims are kept as sorted ranges; the traces of 40 schedules were identical
before and after. A tenth or so of the gain is from a lazier collector, huge pages and a profile-guided build, which are not in the test. Playing the two sites on two cores was not tried: it would save a fifth at most.

One change was to the model. Inventories that came a second apart and out of step showed a keeper an output's second copy before its first, which we thought no real keeper would see. So they beat together
for the long runs. That was [taken back](review.md#a-second-reading-of-changed-tests), which also took the worst wait of the short run in the dark from 33.8 s to 29.7.

## Still open

- **A sag leaves many gaps.** A dark site lacks one span of each stream. After 20 minutes at 40% it lacks about 50 to 120, because the few live copies that fit are not always the same streams'. We had meant to shed in long spans. The ragged streams are those at the edge of what fits, which moves with each second's frame sizes. Long spans would mean not sending a stream for a while after the link is well again, so we left it.
- **Seed 102860 breaks promise 6's rule of eight seconds**, behind [a small full buffer](full-buffers.md). We count that as a limit of the link: a plain sender breaks the rule there too, and refuses seven frames to our two.
- **`TestRestarts` seed 11723, one of 5,000, breaks promise 3's rule of one second.** A destroyed frame is sent again, and a keeper lists it as lost 1.04 s later. The schedule holds that keeper's news up on purpose, and we see no way to meet a
  fixed bound when messages may be late: even a buffer's own confirmation would take time to arrive. Adding the delay to the allowance would pass, but would loosen a checker that had failed. So it stays as it is, and the seed still fails.

## Where the checkers were wrong

Three times they asked for more than is promised, and were narrowed to that case alone. A held frame may be lost when its buffer lets go in the seconds after its site is destroyed (seed 164). A frame
that a paused buffer takes more than five seconds late may have a loss record first (324). A buffer whose own disk has only just filled may refuse (445).
A fourth exception, for a new keeper that withdrew `saved` with its own stores silent and the other site just destroyed (710), did not survive [a second reading](review.md): the checker had been right.

Once they asked for too little. With the two witnesses taken out of the rule for dropping an extra copy, 400 schedules passed, because a stale drop must be followed by a second disaster to lose anything.
A checker now looks at each drop, and catches that at seed 346. A mark that could fall also passed 400 schedules, and has only a unit test.

The model was wrong too: its first version swallowed a request sent to a machine without power, and half of all seeds hung.

## The three failures, at true size

*True size* is 240 streams of 50 MB frames, 80 buffers of 90 s, 16 stores and one keeper a site, and 6,000 slots, with 10 s of work a frame. Every row is at true size, with one seed, and was played until
both sites had every frame and output and no extra copy was left. On a busy machine a simulated second costs 0.12 CPU seconds, or 0.2 to 0.3 during a repayment.

Time steps are coarse. Bytes move every 100 ms, the ledger is read every 250 ms, and each inventory is published once a second. That makes the median added wait 2.1 to 2.4 s in every row.
For these rows all were published at the same instant, which was [easier on the keepers](review.md#a-second-reading-of-changed-tests). They are out of step again; five rows have been played so, as told below.

**No frame was refused, and no promise broken, in any row.** Catch-up is set against the least that the link allows. *Owed* is the most frames that Corbel lacked; of those, the *saved* were pinned and the rest held.

| Failure | Link | Worst added wait | Debt | Catch-up | Over the ideal | Owed | Saved | Gaps | Commit |
|---|---|---|---|---|---|---|---|---|---|
| 40% for 20 min | 1.2 | 4.9 s | 8.2 TB | 1 h 13 m 33 s | 1.14 | 163,003 | 5,005 | 17,534 | 4ed9b96 |
| | 1.5 | 4.0 s | 6.5 TB | 19 m 54 s | 1.05 | 128,744 | 4,912 | 13,609 | 4ed9b96 |
| | 2.5 | 3.9 s | 0.7 TB | 43 s | 1.09 | 13,306 | 2,557 | 6,685 | 4ed9b96 |
| 2 hours dark | 1.2, the run ends at 2 h 10 m | 31.6 s | 90.7 TB | 1 h 52 m 58 s | 1.00 | 1,727,888 | 5,307 | 474 | 15d87c2 |
| | 1.2, the run ends at 5 h | 31.6 s | 90.7 TB | 4 h 21 m 0 s | 1.01 | 1,727,888 | 5,307 | 476 | 3fd5878 |
| | 1.5, the run ends at 2 h 10 m | 32.7 s | 90.7 TB | 1 h 36 m 54 s | 1.07 | 1,727,802 | 5,285 | 500 | 15d87c2 |
| | 2.5 | 33.8 s | 90.7 TB | 1 h 27 m 0 s | 1.02 | 1,727,865 | 5,281 | 449 | 4ed9b96 |
| 5% preempted in an hour | 1.2 | 22.4 s | | | | 0 | | | 4ed9b96 |
| | 1.5 | 17.3 s | | | | 0 | | | 4ed9b96 |
| | 2.5 | 24.4 s | | | | 0 | | | 4ed9b96 |

The debt is frames (86 TB in the dark rows) and their outputs. A frame whose worker or site is lost near the end of its work is done again, which would explain the worst waits. No buffer was ever more than 33% full.

**Two cases were not played to the end.** Unless a row says otherwise, the detector goes on through the whole repayment, which is the harder case. In the dark at links 1.2 and 1.5 the link
then allows no less than 8 h 34 m and 4 h 25 m. Those two were stopped 2 h 19 m and 1 h 49 m into the repayment, with no promise broken so far. At a tenth of the size, and before backfill came in pieces,
they had ended at 1.02 and 1.06 of the ideal.

Custody, repair, dispatch and the stores' reports have had small changes since 4ed9b96. Five rows were played again at 9ab0ec8, with no refusal and no broken promise. The sag caught up in 1.05 at 1.5 and 1.10 at 2.5, with worst added waits of 4.7 and 4.6 s.
Preemption's were 24.4, 20.0 and 26.0 s. The sag at 1.2 and the dark rows were not played again.

A site has [128 fetches in flight for each store](simulation.md#true-size), shared between those of its keepers that are up.
