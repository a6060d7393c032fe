# Bug 1440: busy sites keep a slow buffer from splitting its frames

The split has since been replaced: see [slow machines](../slow-machines.md).

**How it shows.** A buffer's own uplink can carry each of its frames once, but not twice. The stores of both sites are busy, but not full. The buffer fills, and frames wait or are refused, on record.
Four buffers in [the play at 12 GB/s](../twelve-gigabytes.md#the-play-at-12-gbs) fit that.

**Cause.** Busy stores end a split, and it begins again only while one site's stores have time. But a store calls itself busy from two thirds of its speed on.

**Test.** `TestAShortUplinkIsSparedThoughBothSitesAreBusy` failed first: when it ended, 22 of 540 frames were waiting at a full buffer. With quick disks none waited.

**Fix.** A split also begins again beside two busy sites, once the backlog is an eighth of the buffer above what it was when the split ended. Such a split ends by the same measure.
So a buffer that loses ground tries both ways in turn, and keeps the one in which it does not.

Each row has six plays of 600 frames, with an uplink of 1.3 times the rate, disks of 1.3 to 1.7, and buffers of 15 s. The first two have four.

| Rule | Plays that did not take every frame | The fullest buffer |
|---|---|---|
| As it was | 1 | 70 to 99% |
| Begin again whoever is busy, by growth over the least backlog | 1 | 65 to 99% |
| The same, by the backlog's mean over 2 s | 1 | 69 to 99% |
| The same, by its peak, which fades in 8 s | 3 | 66 to 99% |
| **By growth over the backlog at the last change** | **0** | 48 to 84% |

A trace of the second showed why. An eighth of so small a buffer is less than two seconds of frames, which the backlog swings by anyway. So every split ended within seconds, although it was gaining.

**Cost.** Where the stores really are full, a buffer now spends some time in a split that does not help. In the testbed's story with machines of 2.1, the fullest buffer went from 91 to 99%, with none refused and a quicker recovery.
That is one play of each, and other changes lie between the two builds. The fix has not been tried on real processes.

## Why a buffer still filled now and then

That test has one timing, which any change to a role draws anew, and at d710b437 it failed. In 40 seeds of its story, four filled a buffer to 94% or more.

**Cause.** We traced one. Each new split lost ground for its first seconds, while the copies that were already ordered at both sites got across. A second's frames are 7% of such a buffer, so the split was judged to be losing within three to seven seconds. The buffer then lost another eighth before it tried again.
Only when it was nearly full did a split last, and that one drained it from 97% to 41% in 35 s.

**Mend.** A split is judged from the peak of its first ten seconds. `TestASplitIsJudgedOnlyOnceItIsUnderWay` fails without that.

| The fullest buffer, in 40 seeds | Median | The four worst |
|---|---|---|
| Before | 67% | 94 to 99% |
| After | 64% | 77 to 88% |

**Cost.** Where the stores really are full, a split that does not help lasts ten seconds longer.

## The testbed's story again

| Play of true-rate-80.yaml | Refused | The fullest buffer | Catch-up, and what the link allows |
|---|---|---|---|
| Simulated at 12 GB/s, with 75 stores a site that each move 544 MB/s | 0 of 28,800 | 81% | 47 s; 40 s |
| The same, but limited by disks of 288 MB/s, and by an uplink of 200 MB/s for each buffer, pooled | 0 of 28,800 | 100% | Not within the play; 59 s |
| Real processes on one machine: 4 buffers, 9 stores and 9 MB/s | 0 of 1,440 | not noted | 46 s; 31 s |

The two simulations came before the last mend, and took over half an hour each. They are `-run SweepPoint -point story=testbed,streams=240,stores=75,buffer=15,outage=53,after=47`, with `machine=3.4` or `uplink=1.33,disk=1.8`. Their machines are all alike, as the testbed's were not, and the testbed itself has not played it again.
