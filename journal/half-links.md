# Both links at 40%: frames that crossed twice

**Problem.** half-links.yaml **failed** about one play in four, with 1 to 40 of 1,440 frames refused, against promise 6. Its links together carry 1.2 times the data rate, less outputs,
its buffers hold 12 s, and one of them takes two fifths of the data.

## First, by guessing
Each row is plays of the unchanged scenario, three or four to a machine of eight cores.

| Code | Plays that refused frames |
|---|---|
| `cc837b8`, before [the stretch](true-rate.md) | 2 of 16 |
| `5ee88da` | 5 of 8 |
| The stretch is for overdue first copies alone, for 20 s after one has waited (`326f597`) | 2 of 8; later 2 of 5 |
| That, and worse classes get a quarter of the plain window for 2 s | 7 of 24 |
| That, and overdue copies get at least twice the plain window | 4 of 8 |
| That, and the round trip timed by requests again, which widens the window | 4 of 8 |
| No stretch, in four variants | 11 of 32 |

Nothing was clearly better, and a count of failures in eight plays could hardly have shown it. Our last suspect, that a buffer orders too little at a time, was wrong too.

## Then, by looking
We logged every order, every fetch and every report to the gate, and summed them by the second. One failing play was enough. Both links were full, with 13.9 MB/s of frames between them, where 12 were needed.
But 2 to 3 MB/s of that were frames that the other link had carried already, and nearly all of those were *first* copies at both sites.

1. **Rescues.** A first copy that took over three seconds was also asked of the other site, if none of this buffer's first copies there was over a second old. That is true of a full link too, whenever the buffer has nothing on it.
   With both links short, every copy takes over three seconds. Now the other site must have taken its last live copy in time, which a link that is full of first copies does not.
2. **Trials won by chance.** With that mended, one play in twelve still failed, and its window had grown ninefold. A lost packet holds up all that follows it, so one second's bytes ranged from 4.3 to 9.5 MB on a link of 7.2,
   and [a trial](true-rate.md) needed only 10% for one second. It must now stay 10% ahead of the five seconds before it, for five seconds. What is held up in one second arrives in the next, so luck does not last.

The fullest that any buffer got says much more than pass or fail, and needs fewer plays:

| Code | Plays that refused frames | Fullest buffer: median, worst |
|---|---|---|
| Rescue only with room | 1 of 12 | 63%, 99% |
| That, and trials of five seconds | 0 of 9 | 65%, 80% |
| The same, without `326f597`'s reserve | 0 of 9 | 74%, 89% |
| With the reserve, and [a moment's wait for room](full-buffers.md) (**kept**) | 0 of 19 | 67%, 93% |
| That, and overdue copies get a window of their own, beside other buffers' first copies (`6a6b885`) | 0 of 20 | 68%, 88% |

So the reserve stays. In the fullest play, as the sag began, one buffer's overdue copies waited behind the others' first copies for eight seconds. The last row ends that, but showed no clear gain, and was removed.
Half a buffer is the floor here, since a buffer keeps held frames until it is half full. What crosses twice is now 1.3 MB/s, which is what the links have to spare.

**Not built.** Telling a full link by its queue: the quickest answer in a second showed one in only three seconds of four. And offering each first copy to both sites, for whichever gate admits it first.
That would balance the links best, but would scatter each stream over the two sites frame by frame.
