# A keeper with a year behind it, and ten times the frames before it

Both problems were one mutex, and neither showed in any drill. [The record](first-version-at-scale.md) has the runs. All times are from a shared
machine, so CPU seconds and bytes mean more than seconds do.

## A year: nothing may be done to every series at once
A year is 96,000 series and 1.4 million inventory entries. `BenchmarkYear` (`4957ebc`) gave the first keeper that year. It took 40 CPU seconds and 2.3 GB to start,
and then answered 503: it held its lock for so long that its own pause detector took it to have been asleep. It never got as far as a reader.

| Cause | Cure |
|---|---|
| A node that came or went had every series summed up and planned again, under the lock | Runs being taken are looked at at once. Settled ones queue, and a tick *reviews* one. Summaries are dropped by a counter and remade when asked for, so only work is put off, never an answer |
| 128 frames to a home made 70 ranges in each entry: 463 MB of the heap | 1,024 frames to a home: 63 MB at the same point of the start. All streams move on together, so the stores' load at any moment is as even as before |
| Every store's inventory was paged in at once: 430 MB more | Four at a time |
| The ledger was heard before the stores, so 48,000 series of outputs looked missing | The Book starts once the view is current |
| Each of a hundred sources' 200 run records was compared twice a second; each Watch made a disk add up all its holdings | Edition numbers; a running total |

The first two cures alone gave 12 CPU seconds and still 1.3 GB, and still a 503. The heap profile then showed the paging, which nobody had suspected.

**The price.** A settled run's repair begins up to 20 s after the fault, since 200 runs are reviewed at ten a second. A queue keeps a run's place, because
"newest first" would starve the old runs behind a store that flaps.

**Readers.** An answer was cached until its run changed, and a live run changes hundreds of times a second. It was also made under the lock. Now readers share an
*edition*: it is made outside the lock, compressed once, and served when out of date for ten times as long as it took to make, 250 ms at most. That bounds the cost at a
tenth of a core for small catalogs and leaves them as fresh as before, and its `as_of` is its own. Caching each stream's part was not built: in a live run every stream changes every second.

**A restarted store** was at first forgotten and heard again under one hold of the lock, since half an inventory would look like a damaged disk. When 16 restarted, the readers' p99 was 1.0 s. But only *absence* needs the whole.
Since `7d6ae05` each 512 entries replace what they mention, and one that says nothing new changes nothing. The store has *answered*, and lacks what it left out, only with the last. The p99 is 22 ms.
A run's holders also share their sets of frames, which recur because its streams move from store to store together. With both, the peak fell from 1,273 to 647 MiB; they were not measured apart.

## Ten times the frames: a convoy
At 2,400 frames a second the keepers used a quarter of a core and granted almost no leases. The CPU profile said nothing. The goroutine dump had 1,315 polls waiting
for the desk's lock. The desk held it while it asked the view about each of 2,400 series, and each question queued anew for the view's mutex, behind some 200 others.
A Go mutex with such a queue is handed on in order, a scheduling delay each time, and on a busy machine that is milliseconds.

What the view and the desk tell each other for every frame now goes through a *bulletin* with a lock of its own: what is readable and where, which stores are up, and whose
results have changed. The desk also hears only of changes to what is readable. A lock for each run would not have helped, since there is one live run.

Each output also cost two `Decide` messages and two syncs, because a batch was one series, and a series has one frame a second. Decides now gather for 250 ms and go
to each store in one message. That was found by reading, and its gain was not measured apart.

**The same convoy, three more times.** Each cure showed the next caller that took the lock once for every frame: a lease's holders, the end of a repair task, and a listing's check for a lost output.
The last made a healthy keeper look dead, because the benchmark counts results by following them: it saw 6,900 while 200,000 had been attempted. It was noticed and left, as "one goroutine cannot matter",
and that cost the only whole run that there was time for. Then the bulletin itself proved costly: it summed up a series after every answer, under the lock, and once a lagging keeper had scattered extra copies over its sets
that was three quarters of the time for which changes held the lock. It now waits after a long posting.

**A wrong guess.** Half of all claims were being lost, which looked like the reason for idle workers. It is mostly the two sites racing for each frame, as they are meant to. Looking further into a backlog took it from 0.65 to 0.51 a frame
in `BenchmarkTenHalcyons`, and changed no wait.
