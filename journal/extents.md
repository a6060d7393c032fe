# Each stream has an extent, and only a statement sets it

## The problem

A run had one length, and every stream owed the frames from 0 to it. Three streams of 20, 12 and 2 frames, all delivered, gave 26 `lost` and an alarm. A counter that began at 500,000 gave 500,000.

For a stream that joined a run we had inferred the edges instead, from its first and last frames. A buffer that lost its disk then hid real losses ([2201](bugs/bug-2201-joined-streams-edges.md)).
Each mend tried to tell when a buffer might have forgotten ([3566](bugs/bug-3566-a-disk-lost-before-the-run.md), [3568](bugs/bug-3568-a-disk-lost-before-a-queued-opening.md), [3163](bugs/bug-3163-joined-streams-after-restarts.md)), and a roll call kept runs from settling until every such buffer had answered.

## The decision

The run's record has what was stated of each stream: `from`, `to`, or both. The extent is that, widened by every frame that was offered. It is worked out from the two, and never stored, so the order of a statement and a frame does not matter, and no frame waits for the ledger.
A stream with no statement owes the whole run, even if it joined. So the memo of buffers' lives and the buffers' list of queued runs are gone.

| Question | Options | Chosen, and why |
|---|---|---|
| A statement without the ledger | Queue it like an end, or refuse | 503. No frame waits for it, and a queue needs rules for two histories. Only a restored ledger's lost statements are queued, from the machines' copies |
| A statement that leaves out a frame which has come | Refuse, or widen | Widen, and answer with the result. A refusal would depend on whether the keeper had heard of the frame yet |
| A misnumbered frame that has widened an extent | List it as `beyond_end`, or keep it in the run | Keep it. `--force` notes the frames outside as strays, which are owed one by one. Nothing else then needs a case for them |
| Who may change an end | Any token with the control scope | The detector's token has that scope too, and every sender has that token. So it is left out, and senders also send `once=true`, since `up`'s token has every scope |
| Numbers outside the extent, in a task | Name them as `not_in_run`, as before, or leave them out | Leave them out. Named, a whole-run task of a counter at 500,000 has too many inputs, and a span has 500,000 empty tasks before its first. A result's scope says which places were outside, so a later widening marks it incomplete |
| Bundles | A new key in each index, or none | None. `joined` already has a stream's own length, and the first frame is the first that a bundle has or lists as lost. So the bundles of old runs keep their names |
| Runs of earlier releases | Migrate each joined stream's edges into statements, or keep the old rule for them | The old rule, in ten lines, for records without `JoinersOweAll`. A migration would have needed every store's records at one moment |

**Measured.** `TestStreamsOfDifferentLengthsAndHighNumbersLoseNothing` has a counter that begins at 3,000,000,000. Its passes of slices, spans and the whole run have 6, 4 and 1 tasks, and nothing is lost.

**The roll call stays.** We deleted it at first, which brought [bug 1384](bugs/bug-953-streams-that-took-no-part.md) back: a run settled while a silent buffer had frames of a stream that the run left out. Extents added a second way, since a frame outside one widens it.
A second reader restored it for both kinds of stream. It asks only their buffers, and the others answer for a fenced standby. Tasks never wait for it, and bundles and `wait` go on after 45% of `deadline`, as they do without overdue frames.

## Gaps in an open run (802)

One frame after a gap, and a pause, had the gap called lost. Two mends added timers, and a longer pause beat each.

| Option | Outcome |
|---|---|
| Nothing is lost until the run ends | Built first, and it passed its tests. It is the shortest rule. But the frames of a destroyed buffer would get no loss record and no alarm for the rest of a ten-hour run, `settled_prefix` would stop for as long, and each task with a skipped frame would wait 45% of `deadline`. The independent check also waits for such losses while its run goes on. [The patch](extents-lost-only-at-the-end.patch) applies to the commit that adds this entry |
| A gap is lost once twenty later frames confirm it | Kept. Time confirms nothing, so no pause makes a record. The rule for a lone jump and its timer are gone, and so is the dependence on the run's period |

A real loss is now recorded about 20 frames later than before, or at the run's end. Twenty misnumbered frames in a row, close to their stream and followed by a pause, still get a false record, which the true frames supersede.

**A wrong guess.** We also deleted `InStep`, which keeps a far stray from starting the timers of tasks. But a rolling calibration is decided in order, so one stray would have had all its later outputs passed over. It is back, and decides no frame's state.
