# Bug 1638: a split fed itself

**Problem.** `TestAnOutageOnBusyDisksPasses/a_sag` began to fail, with 2.6 to 3.0 writes for each byte where 2.5 are allowed. We first suspected the latest changes.
But other seeds showed two outcomes in older code too: about 2.26, or over 2.5 in three or four seeds of eight. No frame was refused.

**Cause.** The sites began to split the frames at the end of the sag. In a split most frames get an extra copy, which kept both sites' disks busy. So some frame was always two seconds late, and that renewed the split.
Since [bug 1440](bug-1440-busy-sites-bar-a-split.md), busy stores end a split only if the backlog grows, and here it stayed level. The overload outlasted its cause until the detector stopped.

| While both sites are busy, a split also ends | Seeds of the sag over 2.5, of 10 | Seeds of bug 1440's short uplink that did not take every frame, of 4 |
|---|---|---|
| Ten or more seconds later, since lateness no longer renews it | 0, with one at 2.50 | 1 |
| Once the backlog has fallen by an eighth of the buffer | 1 | 1 |
| **Once the backlog is under an eighth of the buffer** | 0 | 0 |

The last was kept, since it tries without the split only when the buffer has room for the trial. In 24 more seeds of the sag the worst was 2.43.
It has a price behind a short uplink: the fullest buffers of those four seeds went from 92, 58, 72 and 62% to 92, 58, 80 and 80%.
