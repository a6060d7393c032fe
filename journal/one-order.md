# One order for all that a store sends or takes (bugs 941, 1020 and 1100)

**The problem.** Every output had the top rank on the links. A pass whose outputs were as large as its inputs made the buffers refuse 119 of 244 live frames. Downloads, bundles and workers' transfers had no rank at all.

## What was built

- **Four classes,** strictly ordered in the queue for the link and the disks.
- **A share for each class.** A store counts what each has moved, and promotes the oldest copies of one that has had too little. One rule thus ends starvation, and lets small prompt outputs go at once.
  A threshold on an output's size was rejected: many small outputs can fill a link too.
- **A gate** for the store's own network, which has no queue of ours and no known capacity. It goes by lateness.
- **An intake,** at which uploads and neighbours' copies wait before their first byte.

## Figures

Real processes on one machine, with two stores a site, 200 frames of 500 kB and buffers of 12 s. Links were capped at 1.5 times the data rate, or the stores' networks at 2.75. Each figure is one play.

| Beside the live run | Limit | Refused before | Refused after |
|---|---|---|---|
| A later pass with large outputs (244 frames, three stores, 20 s) | link | 119 | 0 |
| Prompt outputs of twice a frame | link | 0, but only 19 saved by the end | 0, and 196 saved |
| A restore | link | 0 | 0 |
| Three later passes | network | 57 | 0 |
| Prompt outputs of twice a frame | network | 57 | 0 |
| 48 downloads | network | 40 | 0 |
| 48 bundles | network | 92 | 0 |

With 32 frames of 50 MB, none was refused beside a pass, large prompt outputs or a restore (link 1.5), or downloads or bundles (network 4). The old code was not played at that size.
Only the bundles of 500 kB and the simulation were played again after the mend of bug 1100.

## What failed

- **Reading an upload slowly does not slow it.** A socket takes megabytes that nobody reads, and workers open more sockets when one is slow. Prompt outputs still cost 26 frames on real processes, and 94 in the simulation.
  So large uploads now send `Expect: 100-continue`, and wait at the intake. At the same time the prompt pass's outputs lost the one transfer that its reads keep. We did not measure the two apart.
- **Lateness does not say whose fault it is (bug 1100).** A sagging link makes first copies late too, and a download at that site then took over 25 s in place of 0.05. Timing only the crossing did not help, since a begun copy also took 10 s.
  So the buffer now says whether it is filling, and only then is other work cut to its share. The download takes 0.12 s. Links so short that buffers do fill still slow downloads to no purpose.
- We guessed that frames would get three quarters of a crowded network. In the gate's test they get 72%, so it demands two thirds.

## Bug 1020 is open

The gate acts once frames are late, and late frames get extra copies. In the simulation, with machines of 2.75 times the rate and outputs of three times a frame, those copies never stop, and about 25 of 720 frames are refused.
With machines of 3.5, none was. This is the scheduler's collapse with another trigger. `TestLargeOutputsCostNoFrameOnMachinesWithLittleToSpare` is expected to fail.

## The rules and their thresholds

This is the detail behind [docs/links.md](../docs/links.md).

1. **Both sites take every frame, oldest first.** A buffer has about four frames of each stream on order at a site. The rest wait their turn in the buffer.
2. **Only a site that is well ahead holds frames.** A site *skips* a frame that the other has had for four seconds (sixteen if both sites' stores are busy), or sooner if it is down or lacks half a buffer's worth.
   The other site then makes an extra copy or a [parity](../docs/parity.md), unless the frame is pinned, and the buffer lets it go. Until then the skipped copy is *spare*: it gets only the time that its site has left over.
   A site whose link is short skips 16 seconds of a stream at a time, so that it has few gaps.
3. **A site finishes frames before it begins more.** While extra copies wait their turn in a buffer, that buffer orders no new frames there.
4. **A frame goes to its home, unless stores set the pace.** If the home says that it is busy, or the frame is eight seconds old, the store with the least on order gets it.
   An order that has not begun moves to another store once orders that were given two seconds later are done.
5. **While links are the limit at both sites, the sites *split* the frames.** Each frame is then left to one site, so two short links add up. A site with nothing left to take gets the frames that the other has not begun. The other site's copy is spare, and comes from the first site,
   so a frame leaves the readout only once. A split begins when a frame is late at both sites. It ends when none has been for ten seconds, or for longer if it keeps being needed.
6. **A split gives way to the stores.** It ends if a third of a site's stores are busy. It begins again if the buffer's backlog then grows by an eighth of its capacity while one site's stores have time.
   After that, busy stores end it only if the backlog grows by as much again.

In a buffer that is over half full, pinned frames give way to the others during a split or while a site is down, since one site cannot free their room. Those that no site has stop doing so after two thirds of the `deadline`.
A copy goes back to the store that had begun it, and waits two seconds for a store that has just fallen silent, so that it does not cross the link twice.

### Why an overload cannot outlast its cause

Suppose that the faults have ended, and that each site has more link, disk and network than usual running needs. Take the site that is further behind.
It takes frames in the same order as the other, so it has none that the other lacks, and makes no extra copies. Backfill yields to it. A frame therefore costs it no more than in usual running, and it gains on the detector.
Each frame that it takes is then at both sites, and is freed. If extra copies slow the leading site until its lead is under four seconds, it stops making them. Once the buffers are empty nothing is skipped, and the debt only falls.

A split costs both sites more. If it gains all the same, it empties the buffer and ends. If it does not, then the links are not the limit, so the stores are busy, and rule 6 ends it. The backlog then falls, so it does not begin again.
This assumes that a site's lag is even over its buffers, and that all its stores can be kept busy. See [the limits](../docs/links.md#limits).

A copy that a buffer has ordered is finished before another of its rank begins, since half a frame frees no room. Among frames of one age and rank, the smaller goes first. A copy has the best rank of all who are still waiting for it.

Nobody configures the speed of a store's own network. While any transfer has taken over 1.5 s, each later class moves one transfer at a time.
If such a copy's buffer is also over an eighth full, beyond its pins, later classes get only their shares, and the prompt pass reads one frame at a time. A download is then slow, but never stops.

The same order holds at a store's disks, also for copies from its neighbours. Each disk is given what it writes in half a second, or 2 MiB if that is more, and the rest waits in the queue,
where it can still be overtaken or called off. Copies of the top rank never wait there. A neighbour's copy begins only when no better copy keeps the disks busy. If the same copy is waiting for the link, it goes on from the neighbour.

A store wants no more of the window than its disks write in 0.3 s, or than it is fetching and its own network can take in 0.3 s more. The other stores would otherwise idle. It learns what its network has to spare from the speed of workers' reads and extra copies.
It calls itself *busy* while less than a third of its disks' time or of its network is spare.
