# Bug 304: a full buffer drained too slowly after a cut

**It is mended in part.** A buffer that is full when the sites return, behind one link of 1.2 times its rate, can still refuse a frame or two from 8 to 14 s later. Each has its loss record.

**How it showed.** Four random schedules refused a frame after the sites had been able to take frames for eight seconds.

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

**What is left.** In 1615 a buffer wakes from a pause to 38 frames at once, and one site then loses one of its two stores. In 1679 and 1259 a quarter of all messages are held up and connections break,
so stores lose their keeper's credit and start their window anew. In each, the one link has a fifth to spare, the frames that wait for room have used up their four seconds, and a few large frames in a row are enough.
A longer wait would save them, but holds up the detector, and was not tried.

**Tests.** `TestOldBugs` plays the first two schedules. `TestFullBuffersAtTheEdge` plays the others, and is expected to fail. Each of the four causes has a unit test.

**Cost.** A copy waits up to 0.6 s for a store that has died before it goes to another.
