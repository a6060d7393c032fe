# Losses, and what a site remembers, rest on answers

**The problem.** The first version left three wrong answers, all from timers in the catalog.

1. A site that came back with empty disks waited five seconds for the other locations, and then said what it knew, which was nothing. `saved` was withdrawn.
2. A frame that reached its buffer just as a cut or a pause began could get a loss record. The keeper waited for the last store to answer, and then used
   whatever the buffer had said last. A silent buffer counts as answering for four seconds, so that could be seconds old.
3. `TestRestarts` seed 11723 failed for the same reason: a frame that had been sent again read `lost` 1.04 s later.

`conclude.go` had gathered three patiences, and a fourth use of one of them to tell whether a buffer had just woken.

## When a gap is a loss

| Option | |
|---|---|
| Only the buffer writes a raw frame's loss record, on a keeper's proposal | Reasoned about, not built. It looks airtight, since the buffer can order the record against an arriving frame. But the record then travels to the keeper just as an answer does, so a reader sees the same short staleness. It costs a message, and a way to tell that a frame came and left again between two proposals |
| No `never_received` until the run has ended | Reasoned about. It needs no wait at all, but one skipped frame would hold `settled_prefix` still for ten hours |
| **The stores answer, and then the buffer has the last word** | Built. No new message |

The record is stamped with the time of the question that the buffer answered last, so it is true as written: at that time the frame was nowhere.

One wait remains, because no answer can say that the detector is not about to send a frame. It is now counted in answers: each step from one round of answers
to the next adds at most one heartbeat. A cut, a paused buffer and a paused keeper all add next to nothing, so the special case for a buffer that wakes is gone.
The price is that an outage puts off a loss record by the part of the wait that had not yet run. The timer for starting a doubt of `saved` again is gone too. It starts again when every store has answered.

`TestNoLossRestsOnAnOldAnswerOfTheBuffer` failed before (a buffer that fell silent after 21 s) and passes now. Seed 11723 passes, with its checker unchanged.

**What remains.** A frame that is twenty seconds late, and arrives while the buffer's last answer is on its way, reads `lost` until the next answer. No design can avoid that without refusing the frame.
At first a keeper did not wait for a buffer that no longer had the stream. [That gave false losses](operators-mistakes.md), and now it does.

## When a restarted site may answer

An old disk looks like any other, so a site cannot judge its own memory.

| Option | |
|---|---|
| Wait longer | Any wait can be outlasted |
| Every new keeper needs another location's word | Reasoned about. A site that is cut off would lose its catalog whenever its keepers restart, though its stores never stopped |
| A restarted site needs both other locations | Reasoned about. It is exact, but a cold start with one dead buffer would give no catalog until an operator acted |
| **Stores remember, in memory, that they have caught up. Without that, one other location must answer** | Built |

A keeper tells a store that it has caught up once the site's stores have recorded all that the keeper shows. A restart forgets it. Buffers now also write down what keepers tell them is saved,
where they used to keep it in memory only. Otherwise their word would be worth little after a restart.

On a real cluster, the old code answered 404 "was never sent" for a saved frame at an emptied site. `TestAnEmptiedSiteGivesNoCatalogUntilItHearsAnotherLocation` now holds it to 503.

**What remains.** With a site destroyed and a buffer away too, the other site's records are all there is, and they lag by a fraction of a second. A new keeper still gives
everybody five seconds to start, which makes that rarer. No promise rests on those five seconds any more.
