# An idle store starved its readers (bugs 1610 and 1611)

**Problem.** `bad-disks.yaml` failed once in CI, and the log had lost its verdict. So the cause below is inferred: it is the only way in which we could make these faults break a promise.
`scripts/drills` now ends with the verdict of each drill that failed.

## The search

Three plays of the scenario passed, so we looked in their histories for near misses. Reads of listed frames took up to 4.5 s at Ridgeway while Corbel caught up, and one at Corbel timed out after 5 s.
The judge counts such a read only at a site with a dead disk, which in this scenario is Ridgeway from 170 s on. Those plays were short of processors, so we timed the parts of a download on idle ones.
The whole wait was at the store's [gate](../one-order.md): 4.99 s of 5.00.

When a site comes back, first copies are late for want of the link, and buffers are over an eighth full. The gate then cut downloads to a sixty-fourth of what the store moved, and three scrubbers shared that.
One such spell lasted 17 s. A store that waits for its link moves little, so the idler it was, the less a reader got. This is what was left of bug 1100.
With a dead disk at each site and three cuts of 20 s, the old code broke promise 3 in one of two plays: "had just listed frame 1/s009/52 as there, but could not serve it".

Wrong guesses: a refusal (no buffer was over 0.67 full), a late result (13 s at worst, of 60), and a hung disk found too late. A play with 24 faults of disks in 200 s, eight of them the leader's, passed.

## Options

Only the last two were built.

| Option | |
|---|---|
| A larger share of what the store moves | It is still nothing on an idle store, and costs frames on a busy one |
| Hold downloads only while the store is busy | Holding them ends the busyness, so they would come back in bursts |
| A share of the time | A socket takes a small frame at once, so its time says nothing |
| An eighth of what workers' reads and extra copies show to be spare, fading as they do | After a cut of 20 s that came to 0 to 3 MB/s spare, since workers had read nothing |
| The same, by the speed that they last had | **Chosen.** A store that has never been read gets nothing more |

In the gate's test, 48 downloads on an idle network of 200 MiB/s got 0.42 MiB/s before, and get over 20 now. On a busy one they get under 5.
Scrubbing and later passes keep the old share. The plays of 48 downloads on capped networks in [one-order.md](../one-order.md) were not repeated.

## Bug 1611

Small records that share a sync are written in one call, which the watchdog took for a sign of life from the device, though it goes to the page cache. The rule for a stuck call still caught a hung disk. Such a write no longer counts.
