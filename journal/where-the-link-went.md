# Where the link's time went

**The problem.** The simulation's link that drops packets was used to 0.888, where its test demands 0.90. And the faults of four kept schedules broke promise 6 with some seeds, so that any change to a role could tip them.
We had suspected the window. This time we logged every grant, every piece and every copy, and added up the bytes by what they were for. The window's size was not to blame in either case.

## The link that drops packets

The link carried bytes for 0.94 of its time, and only 0.89 brought something new. So there were two causes.

1. **Frames crossed twice.** A site's stores answer one after another when it comes back. Each buffer sent all its late copies to the first that did, while the site's keeper sent the same frames to their homes.
   A second copy now waits up to two seconds for its home.
2. **The link idled once a second.** New frames counted twice against old ones. When they took half the window, nothing else was let in, and half a window does not fill a link.

| New frames count | Their connections | Use, with frames crossing twice (one or two plays) | Use, without (one play) | Live p99 then |
|---|---|---|---|---|
| twice, as before | as before | 0.89, 0.89 | 0.93 | 2.3 s |
| twice | twice as many | 0.88, 0.93 | 0.97 | 2.8 s |
| **one and a half times** | **as before** | | **0.96** | **2.6 s** |
| once | as before | 0.92, 0.92 | 0.95 | 2.9 s |

More connections did as well here, but had done harm [on the testbed](link-at-true-size.md#how-many-connections). The rows differ only in a constant, and were not committed.

## A full buffer that drains late

In `random-21`, a quarter to a half of each link went to old and second copies while first copies were waiting. A link of 1.2 has only a sixth to spare. There were four ways in.

| Cause | Mend | The buffers' mean fill in the last eight seconds, over 14 to 16 seeds |
|---|---|---|
| A buffer ordered both copies of each frame of its backlog, and stores without a keeper cannot rank them | A crowded buffer with a backlog orders first copies only | `random-21`: from 84% to 82% |
| A store whose report was 250 ms late lost its share to other stores' old copies | It keeps it for a second | from 82% to 76% |
| One buffer had most of the link, so the window was probed every three seconds | After a probe that found nothing, the next comes in half a minute | With no probes at all, `random-5057`: from 60% to 38% |
| One broken connection made a store look dead, and its frames crossed again to another | The buffer waits two seconds | Seen in the trace of `random-1259` |

| Seeds that broke promise 6 | Before | After the first two | After more |
|---|---|---|---|
| `random-21` | 4 of 48 | 1 of 48 | 0 of 48, after all four |
| `random-5057` | | 2 of 24 | 0 of 48, after three |
| `random-1259` | | 0 of 24 | 1 of 36, after three; 0 of 36, after all four |
| `random-20814` | | 0 of 24 | |

None in 48 still allows one in twenty, so the fills are the better evidence. Lower ranks still get some of the link while first copies wait, since TCP shares it evenly among whatever is let in.

**Wrong guesses.** These did not help: an eighth or a sixteenth of the buffer in flight for a quarter; waiting a second for a keeper's answer, which was worse; and letting a store whose keeper is slow take its last window.
Nor did ranking a second copy as a first one when the frame's site has only one store (`f42b98dc`): 3 of 48 seeds of `random-5057` still failed.

## On a real network

One play of odd-links.yaml on a heavily loaded machine kept every promise, with a link use of 0.94 and a live p99 of 4.6 s while catching up. The aims are 0.9 and 3.5 s. In an earlier play, the slow frames had pieces on connections
that carried 0.2 MB/s for a second or two. Asking for such pieces again on another connection might help, and was not built.
One play of site-dark.yaml, on the same machine, had a link use of 0.93 as before, where the aim is 0.97. That was not traced. Nothing here was played on the testbed.

In the bench, three alternating runs of 50 MB frames cost 8.9, 9.5 and 9.1 CPU seconds a GB at `34c0ed24`, and 9.5, 9.3 and 8.5 at `b64de13a`.

## What is left

- When a request fails because its source is cut off, a keeper also avoids the store that it had asked. In one play of six, that sent one stream's owed frames across twice.
- The window can still shrink when machines need more than 0.6 s for a frame. [The sweep](scheduler.md#the-links-limits) has a mild case, with connections of 5 MB/s.
