# Why buffers fill

**Problem.** A play of 0.8 GB/s on real hosts, at `19d8f758`, had eight buffers of 15 s and hosts that were half idle. It passed. But a buffer reached 82% in Corbel's sag, and two reached 89 and 94%, 11 and 23 s after its cut had ended.

**Decision.** Two waits now follow the buffer's room. The worst fill in the simulation fell from 87% to 77%, as a mean of eight plays. Real hosts have not tried it.

## What the frames wait for

A frame that only one site has goes through three waits, one after the other. Each second costs a buffer of 15 s almost 7%.

1. **The other site's turn.** That is 4 s. If both sites' stores say that they are busy it is 16 s, which is more than the buffer has, so it ends only when such frames fill half of the buffer.
2. **Its group.** That is 5 s, or a third of the buffer, however little of it is free.
3. **Its parity's crossing.** The next group gathers meanwhile.

The hosts' records show only the fill and the groups. Each of these peaks ended as one large group left:

| Buffer | Peak | The group, as a share of the buffer | Two seconds later | The group before it |
|---|---|---|---|---|
| 3 | 94% at 96 s | 27% | 59% | 5 s earlier |
| 4 | 89% at 84 s | 31% | 68% | 8 s earlier |
| 7 | 81% at 83 s | 42% | 45% | Over 10 s earlier |

So their parities crossed in a second or two, and the first two waits did the harm. We infer that buffers 4 and 7 were in the wait of 16 s, since no record says who was busy.

In the simulation we counted each frame's state twice a second. These are shares of the buffer at its peak, as a mean over the fuller half of the buffers, in stories B and F. Before has seeds 1 to 6, and after has 3 to 6.

| Frames | Sag, before | After | Cut, before | After |
|---|---|---|---|---|
| At no site yet | 15% | 16% | 13% | 14% |
| Pinned | 14% | 13% | 23% | 23% |
| Crossing to the other site | 9% | 7% | 2% | 0% |
| Waiting for its turn | 12% | 2% | 0% | 0% |
| Waiting for a group | 9% | 5% | 11% | 8% |
| Waiting for the parity | 13% | 18% | 29% | 23% |
| All, with extra copies and uploads | 75% | 65% | 81% | 72% |

The simulation's peaks come more in the cut, and less after it, than the hosts' did.

## The rules

- **A group is full at three times its parity,** once the waiting frames are a third of the room that is left. Frames that no site has count as room, so that an overload does not bring more parity.
- **A crowded buffer does not wait for a copy that has not begun,** if the site that has the frame holds by parity. Sites that make copies are as they were.

The stories are `TestSweepPoint` with `story=testbed,streams=12,buffers=6,stores=8,buffer=15,outage=53,after=24,noise=0.15,bufferlink=2.7,nearby=120e6`, and the changes below.
The rules were chosen on seeds 1 and 2 of B and F, and judged on seeds 3 to 6. The other stories have seeds 1 and 2. **No play refused a frame, before or after.**

| Story | Peak fill before, % | After | Extra copies before | After |
|---|---|---|---|---|
| B: `machine=3.6,slowstores=1,slowto=0.3` | 85, 88, 87, 89 | 74, 82, 75, 72 | 217 | 200 |
| F: B with `stores=12,machine=4,drops=1,learning=1` | 89, 84, 86, 91 | 79, 74, 78, 79 | 367 | 351 |
| B with `machine=4.2,bufferlink=2` | 99, 86 | 100, 80 | 461 | 348 |
| `disk=1.5` | 90, 90 | 89, 83 | 162 | 170 |
| `disk=2,slowstores=2,slowdisks=1,slowto=0.15` | 129, 100 | 100, 98 | 203 | 167 |
| B with `buffer=7` | 125, 100 | 100, 100 | 135 | 115 |
| B with `machine=2.75` | 100, 99 | 99, 100 | 158 | 156 |

In B the first rule alone gave 72, 72, 77 and 89%, and the second alone 81, 89, 76 and 85%. Neither helps much where the machines really are the limit.

The cost is parity: in B and F it is 0.27 of its frames, where it was 0.22, and more frames get one. Live transit's p99 is the same, and Corbel owes 3% more as the play ends.
In the dark stories of [parity's entry](parity.md), with one seed, the peak stayed at 71% on disks of 1.5, and fell from 98 to 92% on a link of 1.1.

**A full buffer does not yet refuse.** A frame waits for room for up to three quarters of the buffer's time, and may then overdraw. That is why buffers of 7 s took every frame.

## What lost

[The patch](why-buffers-fill.patch) applies to `41d794ac`. It has the counting, and each trial under a letter in `ZX`. The rules are `K+U`. These peaks are of seeds 1 and 2, where B had 83 and 87% before, and F 99 and 79%.

| Trial | Peaks | Outcome |
|---|---|---|
| `g`: stop gathering at half of the room that is left | B 88, 79 | Too late. With `U` and buffers of 7 s its groups were too small, and extra copies rose from 135 to 218 |
| `g+T`: and skip after 2 s when crowded | B 87, 84; F 87, 81 | Little gain |
| `g+p+l`: skip a gap's frames at once, and any whose lead exceeds the free room | B 86, 85 | The same |
| `g+U+m`: move a parity that later copies have overtaken | B 99, 80; F 98, 80 | Worse |

## What is left

- A parity that crawls holds its whole group. One took about 6 s in story B.
- On the hosts, backfill had 260 to 380 MB/s of Corbel's link while live frames were held. We did not try to change that.
- Their live p99 of 23 s [was traced later](the-long-tail.md). The last pins of a spell stayed for 20 to 30 s. We infer that they had been skipped, and that newer spare copies kept overtaking them.
