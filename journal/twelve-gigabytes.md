# Twelve gigabytes a second

**The problem.** Butterfly had passed at 1.2 GB/s and [failed at 3.6](three-tenths-of-the-rate.md), under the old scheduler. One machine of 32 cores carries about 1 GB/s through all the roles.

## The questions that only more machines can answer

1. What does a testbed's host move, and how many cores do Butterfly and its tunnel need for that? Does a store's host keep up if workers share it? A twentieth of the load, on 15 hosts, gives each host its true part.
2. Does the new scheduler recover at 3.6 GB/s, where the old one stuck?
3. Does 12 GB/s pass?
4. After the first play at 3.6 GB/s: is it the window or the stores' own bound that keeps Corbel's link at 0.4? It shows only where a worker's read is slow, as it is through a tunnel. That takes 27 hosts.

## The hosts

We had believed that a host moves 400 MB/s, in and out together. That was with packets of 9,000 bytes. With 60,000, thirteen hosts that all sent to each other moved 540 to 1,210 MB/s each,
and their tunnels took two cores for it. So 256 hosts will do, with the workers beside the stores. Packets so large make 0.1% loss gentler than it would be at 9,000.

## The plays

| Play | Hosts; cores | Outcome |
|---|---|---|
| 0.6 GB/s | 15; 47 | [Passed](scale/true-rate-4.json) |
| 3.6 GB/s | 85; 274 | [Failed](scale/true-rate-24-half-empty-link.json). None was refused, but Corbel took 2,000 of its link's 5,400 MB/s until the detector stopped. The network's faults came 3 s late. We ended it at 185 s, before its audit, which is why the report finds no frame |
| 1.2 GB/s for 45 s, with one cut, not judged | 27; 98 | After the cut Corbel took 850 to 1,620 of 1,800 MB/s, and its window was seldom full |
| The same, with the two mends below | the same | 1,740 to 1,920 MB/s |
| 3.6 GB/s, at `067b6d94` | 85; 297 | [Passed](scale/true-rate-24.json). Corbel's stores also had four cores in place of three. After the cut it took 4,900 to 5,560 MB/s |
| 0.3 GB/s, at `6ad77b82` | 9; 32 | Passed, with a worst own wait of 8.5 s, now that workers read on their own hosts. Live p99 while catching up was 14 s. One of the two buffers' hosts had 38% of its time stolen |
| 12 GB/s, at `6ad77b82` | 256; 1,033 | [**Failed**](#the-play-at-12-gbs) |

At 3.6 GB/s, link use is a share of what plain TCP got, which was 5,700 MB/s through a cap that was set to 5,400.

## What was mended

**A store's bound on its wants starved it.** It wanted 0.3 s of what it was taking in, plus what its network seemed to have to spare. That is nothing while any worker's read is under way, and through a tunnel one nearly always is.
But a copy wants its whole size, which is 0.6 s of its rate. So no store ever began a second copy, and each stayed at the 90 MB/s of one. The bound now has 0.6 s of the intake on top.
The simulation hides this, since a read there is slow only on a machine that is really full. We first blamed the window, as [the last time](three-tenths-of-the-rate.md#a-wrong-guess-the-window), because it stood at just 0.6 s of the rate. It always does.
Tripling the spare part too let a buffer reach 100% in `TestLargeOutputsCostNoFrameOnMachinesWithLittleToSpare`, against 80% before and 62% now.

**Every full window gets a trial.** [Bug 303's stretch](bugs/bug-303-the-window-starves-itself.md) waited for the rate to fall short of its best, and the sum over many stores is too smooth for that.
The trial is now a doubling, and the smoother the rate, the smaller the gain that wins it. In the model with one quick source, use went from 0.87 to 0.94.
On the testbed it chose 1.8 horizons. We did not play it apart from the first mend, so it may gain nothing there.

**No trial just after a cut.** It began all the waiting frames at once, and `TestLinksWhoseRouteGrowsLonger` failed with a live p99 of 3.6 s, where 3.5 are allowed. With a rest after any silence, eight seeds give 2.7 to 3.1 s.
We first tried five other things, none of which gained beyond the seeds' spread: deeper new connections; a source's rate restored after a silence; no learning from a piece that waited out the cut;
no copy begun on credit that another left over; and no loss of the best rate as a link resumes. All five on top of the rest gave 2.6 to 3.0 s.

**The keeper's work for a report** grew with the stores times all their wants. At 90 stores that was 560 µs under one lock, 3,600 times a second. It is now one pass, of 57 µs, and at 400 stores 0.24 ms in place of 16 (`BenchmarkAllocate`, once each, on busy cores).

**What gained nothing.** Working out the placement for 90 stores takes a node 0.2 s. Keeping each visit's own weight in a table left it at 0.14 to 0.21.

## 12 GB/s in the simulation

`-run SweepPoint -point story=testbed,streams=240,stores=112,machine=3.5,buffer=15,outage=53,after=47,recovers=30`, at `e0b83820`, took 36 minutes of one core and 14 GB.
None was refused, the fullest buffer was at 71%, and Corbel caught up in 49 s, where its link allows 40. It ended only after the plays at 3.6 GB/s.
Its machines are all alike, and its buffers and workers have no limit, so it foretold nothing of what follows.

## The play at 12 GB/s

[It failed](scale/true-rate-80.json): 422 of 28,800 frames were refused or timed out, 398 were lost on record, and 30 results missed their deadline. Every saved frame was at both sites by 220 s.
The network's faults took effect up to 6 s late. Five of the keepers' hosts were stopped at 260 s, as the audit ended.

| | 85 hosts | 256 hosts |
|---|---|---|
| Plain TCP from one buffer's host, with no cap | 446 MB/s | 200 MB/s |
| Plain TCP into Corbel, over its cap | 1.06 | 0.73 |
| What the median store at Corbel took while catching up | 220 MB/s | 145 MB/s |

Plain TCP was measured while the nodes started, and Butterfly later got 300 MB/s from a buffer's host. So the first two rows understate the hosts, and `link_use` is flattered.

**We had assumed that a host gives the same at any size.** It does not. We did not find out whether the hosts shared machines, or whether tunnels to 255 peers cost more. There were four causes, which we cannot weigh against each other:

1. **Five buffers' hosts had next to no idle time,** with 12 to 60% of it stolen. They had 403 of the 422. One sent 105 MB/s on average, where its streams make 150, so no scheduler could have saved all its frames.
2. **The other four sent 163 to 229 MB/s,** which is enough if each frame leaves only once. We infer [bug 1440](bugs/bug-1440-busy-sites-bar-a-split.md), since no record says whether their frames were split.
3. **The window collapsed at least four times.** A site's rate fell by half for about six seconds: Ridgeway's from 32 s and 120 s, and Corbel's from 113 s and 147 s. It looks just like the end of a stretch.
   The next trial then fails, since machines that are the limit cannot beat their best rate, and a rest follows.
   A stretch is now halved and not ended, and that is undone if the rate falls by a tenth. In the model, the worst two seconds went from 0.63 of the sources' speed to 0.90. The testbed has not tried it.
4. **Workers could not read.** Nearly every slot was taken, and only 130 to 200 attempts began each second, of the 240 needed. Stores put frames first while buffers fill, so this follows from the others.

**What to do next time.** Measure every host first, and give the buffers the quickest. Stop if plain TCP does not fill the cap. Try 6 GB/s on 130 hosts before 12.
The first keeper of each site used 1.6 cores, and 285 MB at most.

The plays had `mtu: 60000` in their scenarios. That makes them easier, so the files are back at 9,000, at which neither has passed.
