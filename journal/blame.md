# One rule for blame, and a vote for the build

Figures marked *story* come from the virtual-time tests in `internal/keeper/dispatch`. The drills shared an overloaded machine, and each is one play.

## The problem

Three mechanisms decided whether a frame had failed: strikes, [failures that were held back](broken-programs.md), and [trials](leases.md#a-frame-that-kills-its-worker) of frames that kill their workers.
Each had its own proof and its own way to a commit. An independent review found two faults.

- A failure needed half of the next 128 frames, or of the next four numbers, to succeed. At 32 streams or more, three bad seconds could never meet that, and stayed without a result for good.
  At any number of streams, so did twenty bad seconds.
- A burst of 20 bad frames on a busy farm broke promise 4. It is now [poison-burst.yaml](../scenarios/poison-burst.yaml), written again from the journal's account, since the first file was not kept.

## The rule

> A frame fails at its third strike. A strike is a failed attempt by a worker that is shown to be sound. The third attempt waits until the program is shown to be sound too.

The useful step was to put the wait *before* the third attempt. There used to be a failure that was proven but not yet allowed, with counters of those pending and those on their way, and a guess at how many
other keepers had. Now a proven failure is always committed. A frame that was caught in a breakdown also gets a real attempt after it ends, where its old proof used to be committed.

### When is the program sound?

| Rule | |
|---|---|
| Half of a window around the frame, as it was | Any window is too short for some burst |
| Any later frame has succeeded | On paper: one stream that still works would convict the other 239 |
| No more failures than successes, in the whole pass | On paper: a breakdown after five good hours commits five hours of failures |
| Successes outnumber the rest, from the frame to the newest success | On paper: a long burst needs as long again, and one bad stream of two stalls the pass |
| **Half of the streams have had two successes in a row, there or later** | It needs two good periods at any size, and every keeper works it out from the results alone |

One success a stream was not enough for an existing story, in which every fifth period still works. The last frames of a run have nothing after them, so up to ten go on after a wait.
At first they did not wait, and a new story caught a breakdown of four streams committing its first failures.

*Story:* a breakdown now commits 0 failures of 600, where it committed 11. It costs 5,341 attempts, where it cost 4,679, since each keeper still tries each frame for itself.
Bursts of 3 s at 1, 4, 32 and 240 streams all have their results within 11 s; bursts of 20 s at up to 32 streams, within 37 s.

**What was given up.** A program that fails on most frames *at random* has two successes in a row now and then, so its failures are committed. The window held them back.

### The cost of the proof

A canary after every failure took three frames' work for each bad frame. A worker's next real frame proves as much, so a canary now goes only to a worker that is idle or has failed three frames a slot.

That was not enough margin. The drill's history showed bad frames going round keepers that had one or two workers. Each waited a second for a third worker that it did not have, and then let the next keeper begin afresh.
*Story:* the drill's shape with the ledger away for 8 s, over 30 seeds.

| A keeper that has no new worker for a frame | Worst wait: median seed, worst seed | Extra attempts |
|---|---|---|
| waits a second, as it did | 20.3 s, 23.8 s | 91 |
| does so, but claims it again without a free worker | 19.1 s, 22.1 s | 86 |
| **gives it back at once** | 15.7 s, 18.4 s | 96 |
| both | 15.7 s, 18.8 s | 95 |

| poison-burst.yaml, with a deadline of 30 s | Attempts for 720 frames | Added wait: median, worst |
|---|---|---|
| Before | 912 | 13.5 s, **30.5 s** |
| Fewer canaries | 874 | 8.9 s, 28.6 s |
| And given back at once | 876 | 8.9 s, 23.5 s |
| The same, on a quieter machine | 837 | 7.5 s, 19.0 s |

### Deaths are strikes too

A dead worker can show nothing afterwards, so it must have shown itself before. That is the old trial, but it now ends in the same three strikes, and waits for the program like any other.
Gone are the longer cooldowns for small keepers, the difference between first and later trials, and the limit on how many run at once. Four deaths make a suspect, so a frame still needs seven.

We hoped also to drop the check that other workers are being spared. *Story:* `FuzzPreemptionFailsNoFrame` then failed a sound frame in 5 schedules of 1,500. With the check it is 0 of 1,500, so it stays.
A frame that kills its worker after 10 s now costs 26 workers and 4.5 minutes, where it cost 38 and 8.

**What was given up.** A cooldown no longer ends as the deadline nears. A sound frame can be late if four workers in a row die on it at every keeper, each after minutes, while no other worker is lost.

## Which build?

A pass took the build of its first result. The review showed that one stale worker in eight tied a live run to the old program, and that one worker's key forged 400 of 400 results by inventing a build and being quick.

Keepers now lease frames only to the build that most workers offer, and the first commit still fixes it. So the ledger's part is unchanged, and a program that is mended before it has any result needs no switch.

| The build needs | |
|---|---|
| more than half of the cluster file's workers | No new run could be processed with a site dark |
| the most among those present | The first worker to arrive has the most |
| **the most, and a wait if the absent could change that** | 5 s if two names agree. A lone worker waits a third of the deadline, and no longer, because promise 4 holds for it too |

Counts of slots or processes would let one key vote many times, and so would a count from each keeper. So keepers exchange sets of names, as ranges of places in the cluster file.
The sets are too long for the 4 kB that keepers used to announce through the ledger, so they ask each other directly. Counts of workers and reasons for stalls now go the same way, and announcements are gone.

A file with one name for each site has only two votes, so there one key can force a tie, and can win it after the wait. Name the build if that matters.

## Tried and dropped: an earlier backup

In preemption.yaml the worst own wait is 4.8 s, and we wanted 4. We gave a silent worker's frames a backup after 2 s, where its leases expire after 3. The worst was then 5.1 s, and a story wasted an attempt
on a worker that was only changing keepers. The worst frames had probably finished just before their worker was paused or their keeper killed, so none of their first attempt counts as lost work.

## Seen on the way

While these changes were being made, the simulation's kept schedule `random-20814.json` twice broke promise 6. With the same faults and 40 other seeds, it does so 4 times without these changes and 3 times with them.
So the fault of [full buffers](full-buffers.md) is not gone, and any change to the timing of messages can bring it out.

## Tests

No limit, seed or workload was changed. Two tests look for "deferred" where the reason said "held back". The stand-ins for a keeper in `dispatch` and `worker` now supply a vote, and one
hand-made heartbeat names a build, where it had an empty one.
The test that an announcement is shortened to fit the ledger went with announcements. Two tests in `resultdb` that watched one to see a keeper's session now count the live keys.

## A keeper that has not yet counted the builds
A keeper that restarts before a pass's first result adopts running attempts before it has a vote. It took "no build yet" for "another build", and threw finished work away.
`TestRunningWorkOutlivesItsKeeperAndItsStore` showed the frame processed twice. Such a report now waits until the build is chosen.
