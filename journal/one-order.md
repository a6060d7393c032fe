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
