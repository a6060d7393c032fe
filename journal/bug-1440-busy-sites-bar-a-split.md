# Bug 1440: busy sites keep a slow buffer from splitting its frames

**How it shows.** A buffer's own uplink can carry each of its frames once, but not twice. The stores of both sites are busy, but not full. The buffer fills, and frames wait or are refused, on record.
Four buffers in [the play at 12 GB/s](twelve-gigabytes.md#the-play-at-12-gbs) fit that.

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

**What is left (open).** That test has one timing, which any change to a role draws anew. At d710b437 it failed: a buffer was full, and 29 of 540 frames were still waiting. Ten timings passed two commits later, with buffers 54 to 97% full, and ten at cc2766bd, with 51 to 92%. We have not traced the one that failed.
