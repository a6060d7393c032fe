# Bug 6581: crawling disks are taken for a short uplink

This bug is open, and was seen only in the simulation. [A late buffer now sends each frame once](../a-short-uplink.md) unless both sites' stores are full and do not blame its uplink.
In `SlowDisks(24)` the uplink has no limit, and the disks are the limit. The new rules give those disks twice as many extra copies to write, and more frames are refused.

Each row is the same 49 timings of that schedule.

| Rules | Extra copies in a play | Frames refused in all | Timings with a refusal | With a late one, which is bug 1637 | Mean worst wait |
|---|---|---|---|---|---|
| 16261beb | 10.3 | 16 | 5 | 5 | 25.2 s |
| c0b349af | 22.7 | 34 | 17 | 7 | 27.9 s |
| The same, but one full site is enough | 17.7 | 20 | 10 | 3 | 26.4 s |
| The same, but a store is full though it calls the buffer outpaced | 16.7 | 22 | 13 | 6 | 26.6 s |
| Both of those | 10.0 | 4 | 4 | 0 | 24.9 s |
| No crawling copy moves | 22.7 | 34 | 17 | 7 | 27.9 s |

So those two rules are the cause. The count of late refusals does not show it, since promise 6 allows a refusal in the first eight seconds after the sites can take frames.
The two rules are also what keeps a short uplink from collapsing, so taking them out is no mend. We infer that the guard for an ample uplink fails because slow disks keep the uplink from showing what it can carry.

`TestCrawlingDisksAreNotTakenForAShortUplink` is expected to fail. It allows 120 extra copies in eight timings. They make 179, where 16261beb made 67.
