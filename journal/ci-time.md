# The time that CI takes

**The problem.** CI took 63 minutes on 32 cores, with its steps in turn. We wanted 40, or 30, with nothing dropped or eased.

## What each step costs

We had seven cores of a busy machine, so we measured pieces. The last two columns are estimates, unless the piece was the whole.

| Step | What we measured | CPU seconds in all | Minutes in its lane |
|---|---|---|---|
| e2e | every seventh test, 29 of them, three at a time: 495 s and 1,300 CPU s, builds included. 4.7 GB in one reading, with a simulation beside it | 8,000 | 14, thirteen at a time |
| packages | nothing | 3,000, a guess | under 14, a guess |
| clients | the whole, on four cores | 490 | 3.1 |
| tasks | the whole, on four cores | 880 | 4.6 |
| scenarios | `steady`, which lasts 120 s: 159 s and 558 CPU s, so 3.5 cores. Nearly half is the kernel's | 15,000 | 17, five at a time |
| simulation | four random seeds: about 5 s and 300 MB each. The whole is known to take 13 minutes of 32 cores | 22,000 to 25,000 | all the time |
| benchmarks | the whole, on two cores | 350 | 7.7 |
| fuzz | the whole, on four cores | 680 | 4 |
| known | every sixth script, three at a time: 67 s and 170 CPU s | 1,000 | 7 |
| big-frames | nothing | | 3 |

With the linters that is about 54,000 CPU seconds, or 28 minutes of all the cores, before big-frames has the machine to itself. So 30 minutes is out of reach.

## The plan

[scripts/lanes](../scripts/lanes) plays it, given 28 cores and 80 GB of free memory. A smaller machine plays the same steps in turn.

| Minutes | Cores 0 to 31 |
|---|---|
| 0 to 14 | 0-5: format, lint, clients, tasks. 6-21: packages. 6-31: e2e. The simulation has what is idle of 22-31, and of 6-31 once the packages are done |
| 14 to 31 | 0-3: benchmarks, fuzz. 4-7: known bugs. 8-31: scenarios. The simulation has what is idle of 0-7 |
| 31 to 35 | the rest of the simulation |
| 35 to 38 | big-frames |

We expect under 60 GB of memory at the peak. Temporary files of clients, benchmarks, fuzzers and known bugs are in memory. Go tests and scenarios keep the real disk, and never have it at the same time.

Three settings changed. End-to-end tests run a cluster for each two cores, where it was three, since a cluster uses 0.8. Under 16 cores that package may take two hours, since three clusters at a time need 57 minutes
and its limit was 40. And three scenarios that send 3 MB/s or less follow the two of busy-disks in the fifth place, which was idle after seven minutes. That should save about three minutes.

## The first whole run

It was at f594744, and it changed the plan above. The Go tests took 14.4 minutes, and the scenarios 21. The estimates of CPU were too low: the five drills kept their 24 cores full, and the simulation passed in 35,000 CPU seconds.
**So 40 minutes was not reached.** We expect 50 to 60, but have no undisturbed run of the present plan.

- **starved.yaml failed** beside four other drills. It needs eight cores by itself. Its detector took 30 s over one PUT, so three frames were called lost before they arrived. Alone on 18 cores it passed, with a worst added wait of 18 s against 57.
- **poison-burst.yaml failed,** and that was [a bug](bugs/bug-1141-a-crash-cost-a-copy.md).
- Those two now play in turn on 18 cores, after the other scenarios, which have 28. No limit, seed or load has changed.
- **big-frames.yaml** was played by hand on 16 cores. It refused 109 frames while ten parts of lab/verification were on the same cores by mistake. Without those it passed in memory, and then on the disk, as did f8cda1f.

**Later, crawling-stores.yaml joined the tight drills,** with the new dead-buffer.yaml. It failed twice on six cores, where f8cda1f just passed. On twelve it passed, and kept eleven of them busy.

## What we tried and dropped

**Drills in memory.** That was done once, and [taken back](review.md), because a sync that costs nothing makes them easier.

**More drills at once.** We guessed that they mostly wait. `steady` and `amnesia` together on three cores, beside a build, fell minutes behind and failed.

**The simulation on the drills' cores, under `SCHED_IDLE`.** On four cores `steady` passed alone, with an added wait of 1.86 s at p99. Beside the simulation that was 4.99 s, and it failed, because 66 frames read saved late.
So idle priority is not free on cores that are nearly full. The 29 end-to-end tests passed beside it, more tightly packed than in CI, and it got 1.5 of their four cores.

**A cheaper simulation.** Its profile is flat: allocation has 10%, page faults 9%, growing stacks 6% and TLS handshakes 5%. These are CPU seconds for three seeds, in three alternating rounds. Every outcome stayed the same to the byte.

| | Rounds | Largest memory |
|---|---|---|
| As it is | 10.8, 14.3, 15.9 | 357 MB |
| Stacks that start at 16 kB | 12.3, 14.4, 14.5 | 352 MB |
| Those, and `GOGC=200` | 13.8, 12.3, 13.0 | 494 MB |
| Those stacks, and huge pages | 12.8, 14.3, 13.9 | 395 MB |

A first trial, which did not alternate, had shown a gain of a fifth for the last row. Nothing here is beyond the noise, so we kept none of it.

## Traps

- A shell without job control starts background commands with SIGINT ignored, and their children inherit that. So the lanes use job control.
- Given a list of packages, `go test` holds a package's output until it ends. In the package's own directory it prints at once.

## The second whole run

At 72b2ae31 the whole took 64 minutes: 16 for the Go tests, 18 for the scenarios, 13 for the tight drills, 15 for the rest of the simulation, and 2.5 for big-frames. The simulation took 40,700 CPU seconds, and found [bug 1420](bugs/bug-1420-a-relayed-frame-passed-for-copied.md).
It names a failed seed only when that seed's whole test has ended, which was in its last minutes.

## The third whole run

At b53d9993 the whole took 56 minutes. With cheaper calls and fewer timers, the simulation took 23,900 CPU seconds, and the scenarios 12,900. Those now leave about half of their 28 cores idle, so the simulation could have more.
Ten planted bugs failed to build, because we had trimmed Go's cache under them. They passed when they were built again.

## Drills that share a disk

At 93709a14, `steady`, `stranded`, `dead-disks` and `no-site` failed in the same two minutes. They were the four that were playing then, and each noted stalls of the machine's disk, of 1 to 1.8 s.
Frames were saved late or refused, and results were late (promises 1, 4 and 6). `steady` had not settled in its 30 s, and did a few seconds later.
The other twenty passed, and those four had passed an hour earlier, when `one-machine` failed with such stalls. We could not make the disk slow again, so the cause is inferred.

A drill asks far more of the disk than its frames do, because its stores scrub all that they have in a quarter of `settle`. `steady` takes 1.4 GB of frames, writes 5.1 GB and reads 29.3 GB from the device. At cc2766bd it writes 5.1 and reads 28.8, so the mends have added little.

We left every scenario as it is, with its scrubbing. Three heavy ones now play at once, in place of four, and the short ones play beside them. The simulation has the four cores that this frees. It lessens the risk and does not remove it.

At 269bc17d all of those scenarios then passed, in 20.5 minutes. The whole took 65 minutes, with other work beside it on about four cores. The simulation ended after 62, and took 35,700 CPU seconds.

## On a slower machine

At fcaa75c8 the whole took 81 minutes, with an empty build cache. Steps that had hardly changed took about 1.85 times their earlier CPU, and the simulation 56,800 CPU seconds. We had given it up to ten more cores by hand, and played other things beside it.
It shows a failed case of its last tests only after 74 minutes, and every change to a role draws its timings anew. So play `-full` on all cores before the rest, while there is time to mend what it finds.

## A cheaper simulation, at the second try

**The problem.** The next whole run took 80.5 minutes. The simulation cost 57,000 CPU seconds and ended at minute 77, where all else had ended at 61. The aim was 50 minutes.

**The floor.** The drills keep their cores and the disk to themselves for 40 minutes, and the end-to-end tests need 24 before them. So this plan cannot go below 64 on that machine, whatever the simulation costs. **The aim of 50 was not reached.**

**Where the time goes.** `TestRandomFaults` has 16,400 s, and `TestFullBuffersOnShortLinks` 10,400. A play's profile is flat: CBOR has 15%, switching goroutines 12 to 21%, allocation 8%, handshakes 3 to 8%, the collector 4%, and growing stacks 3%.
Trivial functions such as `gopark` come first, so we infer that a play mostly waits for memory.

**How we measured.** A busy machine hides a gain of a tenth, which is why the first try found none. So the builds that we compared took turns of 150 ms on one core, with the same schedule. The figures are CPU seconds, and the machine was busy throughout.

| Change | Before and after | Kept |
|---|---|---|
| Huge pages for the heap, and new stacks of the usual size. We did not measure them apart | Five plays, in turns: 29.5 and 26.9, 30.1 and 25.4, 49.4 and 43.6. Fifteen seeds, alternately: 107 and 104, 99 and 85, 110 and 94 | Yes. Outcomes stay the same to the byte |
| A connection wakes its reader and its writer apart | Five plays: 43.6 and 40.0, 53.0 and 46.5. Most of it is in frames of 50 MB: 16.2 and 13.1, 23.4 and 18.1. The fifteen seeds showed no gain | Yes. It draws every seed's order of goroutines anew |
| One play a core, where the lanes had up to four | Twenty seeds on five cores: 143 and 119, 138 and 128 | Yes |
| One build at a time | Six planted bugs, once: 622 and 203 | Yes |
| The step `packages` no longer plays the sample of seeds, which `-full` includes | The sample costs 1,330 | Yes |
| A build guided by a profile | 25.4 and 25.4. It also takes three times as long | No |
| Huge pages for the program's text | 26.9 and 27.1 | No |
| `GOGC=200` | 26.9 and 28.1 | No |
| Stacks of 16 kB; stacks that never shrink; no memory given back; huge pages for the runtime's own tables | Each within 2% | No |
| One goroutine for all that arrives at one instant, and fewer wake-ups of writers | 46.5 and 47.2 | No |

The step `packages` ran three at a time, and so did its compiler. It now compiles first, on all its cores, so the simulation should get those sooner. We did not measure that. No drill has fewer cores or less of the disk.

We left out `GORACE=atexit_sleep_ms=0`. While the simulation ends last, a shorter wait in the end-to-end tests gains little, and a test that relies on the pause would fail only now and then.

**A seed gave two histories** during these trials, with `GOGC=50`. That is the third cause of [bug 847](bugs/bug-847-one-seed-two-histories.md).

**`scripts/test quick` had grown** to 535 s on five busy cores, and 2,340 CPU seconds with its builds. It now plays eight simulated schedules, and leaves out three more packages that run real processes. With a warm build cache it then took 220 s, and 520 CPU seconds.

**One play a core nearly cost CI its 90 minutes.** The first whole run kept to ten plays, also when it had all 32 cores, because package testing fixes `GOMAXPROCS` at its start. `takeCore` now asks the runtime again.
That run took 69 minutes, once the simulation's limit had been raised by hand at minute 59. The simulation cost 37,800 CPU seconds, where it had cost 57,000. The machine is the same, but these are single runs.
