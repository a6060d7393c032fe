# Passes and bundles go on without a dead buffer

## The problem

No loss record rests on silence, so a dead buffer leaves its streams' gaps `unknown`. Only the prompt pass went on without such frames. Every later pass, every bundle and `wait` stood still until somebody gave the buffer up ([1364](bugs/bug-1364-a-dead-buffer-keeps-gaps-open.md)).

## The decision

Every pass now waits for such a frame as the prompt pass does, for 45% of `deadline`. The keeper then writes an `overdue` record for the frame, which spreads like a loss record and says nothing of loss.
That record lets all keepers agree, outlasts their restarts, and tells which tasks to look at when the frame comes. The retries of suspect failures already redid a chain from the top, so late frames are one more reason for those.

| Option | Why not |
|---|---|
| A timer in each keeper, and no record | A restart would begin the wait again, and finding the tasks to redo would mean reading every result |
| A flag in each result | Packed results would have to be opened to find the flags |
| Call the pass complete | `complete` promises that every frame has a result or a loss record. The pass counts the frames in `unknown` instead, and `wait` exits 3 |
| Let the next run take such a pass's calibration | If the buffer came back, all of that run's results would be incomplete. It takes the last whole calibration, and does not wait |

A task with nothing else to read does not run, and counts as `unknown` to the next pass. So a dead buffer makes no empty results.

**Not mended: 1366.** A GET of a frame that was never sent still gets 503 while a buffer that may have it is dead. A 404 would be a guess, and the 503 holds up nothing else.

## Two answers that were out of date

**705.** A site that has lost its stores, and whose keepers have restarted, may have called frames saved that only a silent buffer now knows of. An earlier attempt withheld every catalog and every frame.
Now the catalog is given, and is marked as behind, only for runs that have not settled and were not opened after the keeper's start. The stores are not told that they have caught up until every buffer has answered, or the next keeper would trust them.
It costs a site that loses power beside a dead buffer the exit code 0 of `gaps`, for those runs.

**1480, after the 201.** A keeper heard of a late frame only with the buffer's next news, and showed `never_received` meanwhile. It now asks the buffers before it shows such a record. That is one more call for each answer about a run with such losses, and none for other runs.
A request that no buffer has read yet can still overtake its record.

## A task whose frames come one by one (6302)

A test failed under the race detector, because two late frames of one task came a second apart. The task was redone for the first, and never for the second.
A keeper repeats its search for tasks to redo only when something has changed, and it counted the tasks that late frames touch, which stayed at one. It now counts the frames too.
`TestATaskIsRedoneForEachFrameThatComesLate` failed without that. A pass still has at most eight redos, so frames that trickle in for longer leave the rest to a person.
