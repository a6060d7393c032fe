# Bug 304: a full buffer drained too slowly after a cut

**It is mended,** in the end by [slack that an outage cannot use up](#slack-that-an-outage-cannot-use-up). The sections are in the order of the work.

**How it showed.** An independent review found it. Four random schedules refused a frame after the sites had been able to take frames for eight seconds.

**Causes, and their fixes.**
- A round trip that had waited out a cut was taken for the route's, or for its queue. It is no longer counted.
- A copy that had begun before a cut, and that nobody waited for any more, kept its key's turn at a store behind all first copies. The frame's extra copy at that store waited with it. It now goes on from the neighbour.
- After one broken connection or a cancelled order, the buffer asked another store, and the frame crossed twice. It now goes back to the store that has begun.
- Pinned frames free no room with their first copy, and gave way only once they were five seconds old. They now also give way while a frame waits for room.

| Failures in 40 seeds | Before | After |
|---|---|---|
| `slow_drain_after_a_cut.json` | 1 | 0 |
| `random-1259.json` | 1 | 1 |
| `open/random-1615.json` | 6 | 4 |
| `open/random-1679.json` | 8 | 5 |

**A second trace** counted where the link's bytes had gone in 1615 and 1679. In 1615 a buffer wakes from a pause to 38 frames at once, and one site then loses one of its two stores. In 1679 a quarter of all messages are held up, and connections break.
The link was full throughout. But about three frames were half across at any time, up to five were across and not yet freed, and in one play four crossed twice.

- An older frame overtook one that had begun. A first copy that has begun is now finished first.
- After 0.25 s without an answer, a store asked another keeper or itself, and so got a second window. It now waits 0.75 s, which outlasts a lost packet.
- A store's word counts only while the buffer hears it, and the buffer paused before it connected again. It now tries at once, and pauses only after that has failed.
- A copy went to another store after its second broken connection, or after one that took 0.6 s to mend. A broken connection is no longer held against a store, and the copy waits the same two seconds as the store's other frames.

| Seeds of 40 that refuse late, with the faults cut short after the last frame | 1679 | 1615 |
|---|---|---|
| Before | 10 | 3 of 80 |
| Finishing first, and connecting at once | 6 | 3 |
| All but finishing first | 4 | 2 |
| All four | 0 | 1 |

Each row of 1679 refused from 234 to 264 frames in all, nearly all in the outage itself, and the first row the fewest. That is within the spread of such sums.

**What is left.** Forty seeds are few, and the last row was lucky: on a later commit, with the faults at their whole length, 1615 failed at its nineteenth seed and 1679 at its seventh.
In 1615 the frames that wait for room have used up their four seconds when the store dies, and the one link has a fifth to spare. A few large frames in a row are then enough.
An ideal sender with the same wait refused none late in 40 seeds. A longer wait would save them, but the detector has been promised four seconds. Refusing sooner would pass the test, and lose more frames.

The kept schedule 5505 shows it too, now that other changes have moved the draws. Its link has a fifth to spare, and one frame is refused 19 s after a site could take frames again.
That happens under one of 30 seeds, with the last mend of bug 301 and without it. We did not trace that play, and count it here by its likeness. It is expected to fail.

**Tests.** `TestOldBugs` plays the first two schedules. `TestFullBuffersAtTheEdge` plays the others, and is expected to fail. Each cause has a unit test, but for the wait for a keeper, which only the table shows.

**Cost.** A copy waits up to two seconds for a store that has died before it goes to another. A store keeps its old credit for 0.75 s when its keeper falls silent.

**An independent tester** killed and paused a store under load, and paused one keeper or all, with buffers of 3 to 10 s and frames of up to 50 MB. No frame was refused.
But a store waits its 0.75 s for each silent keeper in turn, and again every few seconds. With all keepers silent, copies stalled again and again for about 1.5 s, and with six silent keepers a site a buffer of 4 s stayed half full for most of the time.
The older build stalled less. That is [bug 862](bug-862-many-silent-keepers.md).

## A longer wait

With the new scheduler, a trace of 1615 showed a frame refused 2 ms before its room came. The link was full, and no byte was wasted. A queue that stands at its limit, and drains with a seventh to spare, overruns that limit by chance.

| Option | Verdict |
|---|---|
| Take such frames beyond the capacity | The capacity would no longer be one |
| Keep room in reserve during the outage | It refuses more frames in all |
| **Wait four seconds more, if over half of the whole queue's room was freed in the first four** | Chosen. A buffer that is not keeping up answers as soon as before, and so does one that is given `?wait=` |

Five seeds of 1615 refused 78 frames before, one of them late, and 71 after, none late. That is too few to call it mended, so its expected failures stay.

## A wait that follows the sites' pace

Every earlier mend moved a fixed limit, and a queue that an outage has pushed to a fixed limit overruns it by chance, wherever it lies. What a refusal should show is that the sites are too slow.
So a frame now waits until they have fallen four seconds behind the detector *since it came* (`custody.WaitLeft`). That is 4 s if they do next to nothing, 8 s at half the pace, and never while they keep pace.
A frame's first copy counts as half of its bytes, since on slow disks the sites work at full speed for seconds before any room comes. That is what ended bug 301.

That was not enough. Four seconds of one stream are too little evidence on a link that breaks connections, so the sites must also have lost twelve seconds in all since they last kept pace or were away.
And the bound on a sender's wait took the burst after a pause for the detector's rate. Each row includes those above, and gives the seeds with a late refusal.

| | `TestAFullBufferOnBusyDisks` | 1615 | 1679 | 5505 |
|---|---|---|---|---|
| Before | 4 or 5 of 5, with 74 to 76 refused | some | some | 1 of 30 |
| The frame's own wait | 0 of 20; 47 refused in those five | 1 of 40 | 3 of 40 | 0 of 5 |
| Twelve seconds in all | 0 of 40; 46 | 2 of 40 | 0 of 40 | 0 of 40 |
| A burst is no rate | not counted | 4 of 80 | 1 of 40 | not played |
| A frame that comes before those twelve are lost gets twelve of its own, and a pause is not counted | 0 of 20; 46 | 0 of 60 | 0 of 40 | not counted |

The figures for before are the earlier ones of this journal. The refusals that remain fall in the outage, or in its first eight seconds after.

**Cost.** In a mild overload that has filled the buffer, frames wait longer before some are refused: 16 s at three quarters of the pace. The wait ends at 30 s, or at three quarters of the buffer's own
length, since a detector that gives up leaves no record of a refusal. A queue that stands at one of those limits can still overrun it by chance, but only minutes of a mild overload bring it there.

**Seen and left.** A split begins the moment that the sites return, since every frame is then late, and on slow disks it delays the first room by some seconds. Counting lateness from the return would cost
two seconds of the second link wherever links are the limit. With this wait it loses no frame, so it was not tried.

**Tests.** The expected failures of both bugs are now ordinary tests, and `TestTheRefusalsOfAFullBufferOnBusyDisksEnd` has lost its allowance of 45 s. In `TestAFrameWaitsLongerOnlyWhileTheBufferKeepsUp`,
the case of a lone large frame that was refused after four seconds became one of a frame with more behind it, since the lone one is now taken.

## Slack that an outage cannot use up

**That wait did nothing for a detector that can hold a frame for only 4 s,** as a review of the mends pointed out. With `?wait=4s`, 55 of the 101 plays of `TestAnImpatientDetectorIsNotRefused` refused a frame 8 to 18 s after the sites were back.

**The cause.** An outage fills both the buffer and the detector's four seconds. Sites that return at once work at the detector's pace, but a frame's room comes only after two writes, and in lumps. So the buffer needs some seconds of slack just when it has none. The longer wait had taken that slack from the detector's memory.

**The mend** takes it from the buffer's disk, which is sized at twice its `capacity`. A frame whose wait has run out is taken beyond the capacity, if the buffer is draining (`custody.Overdraw`). An outage gets none of that room. Sites that have lost twelve seconds get only the share of it that their pace is of the detector's, so an overload does not use it all up either.
We had rejected this above, since "the capacity would no longer be one". Standbys have since made twice the capacity the bound, and that still holds. It is never more than the disk has free, and it is not for a standby's guests, nor for a frame that has another buffer to try.

| The most beyond the capacity | Plays with a late refusal: busy disks, of 20 | 1615, of 40 | 1679, of 40 |
|---|---|---|---|
| Nothing | 20 | 6 | 29 |
| Three quarters of it | 0 | 1 | 0 |
| **All of it** | 0 | 0 | 0 |

In 1615, 38 frames come at once to a buffer of 23.

**Cost.** A buffer can show over 100% full. While it does, each new frame spends its whole wait before it is taken, and a second outage finds no room. The first room after a return comes no sooner than before.

**Tests.** That test is now an ordinary one. `TestOnlyADrainingBufferTakesItsOwnFramesBeyondItsCapacity` has the bounds. The verification's `full-buffer` now offers twice the capacity to get its refusal.
