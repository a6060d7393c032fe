# Bugs 1634 to 1636: crawling disks wasted their time (1637 is open)

**Problem.** Seeds 18 and 24 of `TestSlowDisks` failed. One had a result after 72 s, where the deadline is 60. The other refused a frame 13 s after the sites could take it.
Any change redraws a seed's timing, so we measured rates: each schedule was played again with the same cluster and faults, and other timings and sizes. Schedules 13, 18 and 24 failed in 1, 1 and 4 of 12 plays.
Their disks write 16 to 300 kB/s, so that one frame takes up to six seconds.

## Causes

| Bug | What happened | The mend |
|---|---|---|
| 1634 | The neighbours declined an output's second copy as too slow. A store of the other site accepted it, and kept it queued behind frames for over 25 s. Those that had declined were asked again only once all others had failed | They are asked again as soon as no other is prompt |
| 1635 | A store heaped six copies on one of its three disks. If all its disks were slow, none counted as busy. A disk's speed was learnt only from copies over 1 MiB, and a disk that had written nothing passed for quick | The least busy of slow disks is chosen, and what waits for a disk is timed by all its writes |
| 1635 | Each disk was given at least 2 MiB, which was ten seconds' work or more. Better copies could not overtake that | At most four seconds' work, by a rate in which the first guess weighs 16 KiB and not 1 MiB |
| 1636 | One write took over seven seconds, so its disk was taken for hung. Its receipts were lost, and all its copies were made again | A write that may take half of that time is made in two halves |

## Trials

Each cell has the plays that failed, and then a mean: the bytes written for each byte of frames, or the latest result.

| Change | Schedule 24 | Schedule 18 | Schedule 13 |
|---|---|---|---|
| None | 4 of 12; 3.5 bytes | 1 of 12; 45 s | 1 of 12; 43 s |
| A: the choice of a disk | 1 of 12; 3.8 | 2 of 12; 41 s | |
| B: A, with 1634, and unknown disks taken for slow | 2 of 16; 3.8 | 0 of 16; 36 s | 1 of 16; 42 s |
| C: B, with at most four seconds' work | 2 of 24; 3.8 | 0 of 12; 35 s | 0 of 12; 27 s |
| **D, which was kept:** C, with halves | 4 of 48; 2.9 | 1 of 16; 35 s | 0 of 12; 28 s |
| B, and a disk with a second's queue counts as slow | 2 of 16; 3.6 | 0 of 16; 35 s | |
| D, and a busy site makes no extra copy of a frame that the other has read to its end | 3 of 48; 2.7 | 1 of 16; 34 s | |

A play ends at its first failure, which flatters the first row's bytes. The last but one halved schedule 18's refusals, but would rank a sound, busy disk with one that is beginning to hang.
The last saved writes, but showed no fewer failures, and it would change a rule that every outage rests on.

## Bug 1637 is left

**Schedules 18 and 24 still refuse a frame needlessly in about one timing of thirteen.** A copy that a disk has been given cannot be called off. So when both sites take seconds for a write, about a quarter of the frames get an extra copy that ends after the other site's own.
The two sites together have only 1.3 times what they need in schedule 24, and its buffer lasts 15 s. `TestNeedlessCopiesFillABufferOnCrawlingDisks` is expected to fail.

Since then, no site makes an extra copy of a frame that the other has read to its end, for up to 16 s. `TestNoExtraCopyIsMadeOfAFrameThatTheOtherSiteIsWriting` fails without that.
A reader feared that a hung disk would hold the extra copy back for all 16 s. It does not: the store gives the write up after 7.25 s (`TestAWriterGivesUpOnAHungDisk`), and its refusal ends the wait (`TestAnExtraCopyWaitsForAHungDiskOnlyUntilItLeavesService`).
In schedule 24 the extra copies fell from 34 to 9, and the bytes written for each byte from 2.97 to 2.39. With that rule only at a busy site they were 20 and 2.66. But 3 of that test's 48 timings still refuse a frame late.
