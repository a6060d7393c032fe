# A retry budget did not replace blame

**The problem.** Five files of `internal/keeper/dispatch`, 780 lines in all, try to tell a bad frame from a bad worker or program. Once a failure could be [suspect](suspect-failures.md), a plain budget looked enough.

**What was built.** Commit d3b1aff5 has it. A frame fails at its third failed attempt or death, with the third at the other site. A worker that keeps failing is rested.
While the program has not got past a frame, its failure is held, and after half of `deadline` it is suspect. That is 730 lines shorter.

| In virtual time | Blame | The budget |
|---|---|---|
| Schedules of `FuzzPreemptionFailsNoFrame` that fail a sound frame | 0 of 40 | **31 of 40** |
| Schedules of `FuzzMishaps` that fail | 0 of 40 | 5 of 40 |
| Failures among 200 frames, one of them bad, if half of all attempts fail (one seed) | 1 | 24 |
| Workers killed by one deadly frame, with one worker a keeper | 16 | **3** |
| The package's tests that fail | 0 of 122 | 28 |

**Why it lost.** Some of those 28 only assert the old mechanism, and tuning would mend others. Preemption cannot be tuned away. Three deaths on one long frame are common in a storm, while most other frames succeed, so nothing marks the failure as doubtful.
Marking every such failure suspect would not do either: the result is `failed` for good, and the promise is that preemption fails no sound frame. Telling those deaths apart is what blame.go does.
The simulation and the drills were not played with it, since they make the same demand.

## The margin of poison-burst.yaml

The budget was also meant to give that drill time to spare. Its history shows where the 30 s go: the bad frames are 18 s old when the sites are back, and every keeper then found out about them again, each for itself.
`TestABurstOfBadFramesAndARestartLeaveTimeToSpare` is the drill in virtual time, over 20 seeds. Rows three to seven each add one change to the second.

| | Worst wait: median seed, worst seed | Attempts |
|---|---|---|
| Each keeper counts alone | 26.7 s, **31.2 s** | 579 |
| Two strikes travel to the other site | 26.3 s, 28.5 s | 542 |
| The claim is given up before the others have heard | 25.8 s, 27.4 s | 543 |
| Single strikes travel too | 25.6 s, 26.6 s | 529 |
| Six failures a slot before a canary, not three | 25.7 s, 27.0 s | 527 |
| A keeper's only worker may try again at once | 25.8 s, 27.7 s | 507 |
| Keepers remember strikes across a restart | 21.0 s, 24.6 s | 472 |
| **They remember them, and single strikes travel** | 20.8 s, 22.5 s | 471 |

I first guessed that canaries were the cost. They delay the sound frames, but the bad ones wait for three rounds of failure and proof, whatever those rounds hold. Only memory saves a round.
Passing on failures that are not yet confirmed gained nothing. Strikes go in the file that [the builds' history](bugs/bug-214-wrong-program-or-parameters.md) needed anyway.

The drill itself was played on four cores of a very busy machine, in this order. That is fewer plays of the old rule than a fair comparison needs; [earlier ones](bugs/bug-1141-a-crash-cost-a-copy.md) had 23.9 to 27.6 s on five cores.

| | Worst added wait | Attempts for 720 frames |
|---|---|---|
| Two strikes travel | 28.5 s | 859 |
| Remembered | 28.5 s | 812 |
| Remembered | 23.9 s | 803 |
| Each keeper counts alone | **30.0 s**, which failed | 912 |
| Remembered | 22.5 s | 792 |

In the worst play with memory, 18 of the 20 bad frames had their results within 25.1 s. The other two had had at most one attempt before the restart, so there was little to remember. That tail remains.
