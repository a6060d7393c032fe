# Bug 6581: crawling disks are taken for a short uplink

This bug is [mended](#the-mend), and was seen only in the simulation. [A late buffer now sends each frame once](../a-short-uplink.md) unless both sites' stores are full and do not blame its uplink.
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

`TestCrawlingDisksAreNotTakenForAShortUplink` allows 120 extra copies in eight timings. They made 179, where 16261beb made 67.

## The mend

A store now also says that it is *behind*: for most of the last second, some disk has had a quarter of a second to write. Those bytes have already arrived, so that is not the uplink's doing.
If most of the stores that are at work for a buffer at one site say so, the buffer sends twice. In 48 timings that gives 12.5 extra copies a play, 17 refusals in 9 timings, 3 of them late, and a mean worst wait of 24.6 s.

Each row below is 12 timings. The other two columns are live p99s of `TestSweepPoint`, one for each seed.
"Busy" is bug 1440's `streams=6,stores=3,uplink=1.3,disk=1.45,buffer=15,outage=0,after=70`. "One slow" is `streams=6,stores=4,bufferlink=1.2,disk=4,slowstores=1,slowto=0.1,slowdisks=1,buffer=15,outage=0,after=50`.

| The stores are the limit if | Extra copies | Busy | One slow |
|---|---|---|---|
| As before | 22.8 | 7; 37; 35 s | 6.9; 5.9 s |
| A store that is behind is full, and both sites must be | 18.0 | | |
| Most bytes at one site wait at disks that are in use | 17.0 | | |
| Most bytes at one site wait at stores that are behind | 10.4 | 27 s | 13.6; 11.9 s |
| The same, but not at a store that has seen the buffer outpaced, or that it knows for slow | | 7 s | 11.0; 10.1 s |
| Most stores at work are behind, by the mean of their disks, and have not seen it outpaced | 16.3 | | 6.7; 5.5 s |
| **The same, by their worst disk** | 12.1 | 7; 24; 13 s | 6.7; 5.5 s |
| All orders of the late frame are at such stores | 15.7 | | |

Counting bytes lost because they heap up at one slow disk. The mean lost because one stream keeps only one of a store's two disks at work.
"Busy" has two steady states with either rule, and its seed decides between them.

**Also seen.** One of 12 timings of `full-buffers-739.json` had a result 1.5 s too late, where the others had 30 s to spare. None of 12 did before these mends. No disk is ever behind in that schedule.
The frame reached no site for 77 s. Its order at a sagging site was moved twice, and its copy at the other site stood for 40 s beside newer ones. We suspect that each move begins the wait in `stranded` anew, and did not prove it.
`random-1259.json` refused a frame late in 2 of 72 timings, and in 1 of 72 without these mends and those of backfill.
