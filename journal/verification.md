# The independent check: its runs and findings

[docs/verification.md](../docs/verification.md) describes the check as it is. This file has every run, what each found, and each change that was made to the check after it had failed.

## The runs for release 0.2.0

They were played by a checker who wrote none of the product, three or four parts at once on eight cores. Other work shared the machine, and the load average was mostly 200 to 1,000.

All 24 parts have a verdict, and each held in its last play. **That is not one run of one build.** The seed was 2701101. The plays that count had about 144,000 frames, 35 GB and 305 faults.

| Parts | Built from | Result |
|---|---|---|
| `ledger`, `runs`, `disks`, `mistakes`, `disasters`, `users`, `edges`, `owners`, `map`, `eviction`, `passes`, `workers`, `frames` | c857a431 | Held. The first four were played before `events` was added |
| `access` | c857a431 | **`worker-commits` failed,** and all else held. The probes then held by themselves |
| `relay` | c857a431 | Held, in a play for each act, to save memory |
| `repair` | c857a431 for two acts, 61c25926 for two | Held, in three plays. One more **hung,** and another was ended for its memory after its act had held |
| `strangers` | c857a431, then 61c25926 | **`new-members` failed.** With the new step, the whole part held |
| `nodes`, `parity`, `overlaps`, `links`, `killer`, `tasks`, `slow` | 61c25926 | Held. The act of `slow` with a fifth of a store's share was added later, and held by itself |

Only `links`, `killer`, `slow`, `strangers`, `tasks` and two acts of `repair` were played with the load's pauses mended. So was `disasters`, again, with seed 2701102, and it held.
A part took 3 to 11 minutes, and `nodes` 18. A light part used up to 4 GB of memory for its disks, and `disks` 15 GB, since the heavy load lasts as long as the acts do.
With `sched_autogroup_enabled`, all the parts' clients together get no more of a full machine than one node does, which lengthens the audits.

### What failed

| Check | At fault | What was done |
|---|---|---|
| `new-members` | **The product and its manual.** Running keepers could not restore the ledger into mostly new members | [Bug 6980](bugs/bug-6980-a-restore-into-new-members.md). The keepers are now restarted first |
| `worker-commits` | The check. Its rogue worker spoke an older protocol, so 246 of 1,506 cases failed | It speaks today's, and held in 1,266 cases |
| `repair` hung | The check. Its load did not repeat a resumption that got 428 | It does. The records then showed that **only the first pause of each part had taken effect,** though `4-paused` had held |

[The list of changed tests](changed-tests.md#the-independent-check-before-020) has each change, and one more for bug 708.

### What is new

| Check | Attack | Demand |
|---|---|---|
| `slow-machines`, in the part `slow` | A store and a worker get a link of 20 kB/s, a store one of 100 kB/s, and the busier buffer one of 2 MB/s, which carries its frames once but not twice. Each is also stopped for 360 ms of every 400 | While that lasts, new frames reach both sites and get results, and the load's frames become whole. No frame is refused |
| `attributes`, in `frames` and `parity` | Buffers lose power, each location is destroyed in turn, and stores are destroyed under parity | Each site serves each frame with just its attributes. Other attributes get 409 |
| `extents`, in `frames` | Six streams begin late, end early, overstep either end or send nothing, while a site is dark. That site then gets its old disks back | Every keeper gives every number its right state, and just the frames that were sent have results |
| `batches`, in `frames` | Batches mix new, repeated, conflicting and damaged frames, or are cut short. More overfill a buffer that is cut off, which then loses power | Each frame has its own right answer. Each 201 is saved and processed, and each 503 has a loss record |
| `events`, in every part but `tasks` | A follower takes its cursor to another keeper every 300 ms, through all the faults of the load | It gets what each keeper lists in the end, once and in order, and never 410. The run's opening, end, settling and completions come once, with the right counts |

A slow link drops what exceeds its rate, and adds no delay. It leaves out the clients. A slow worker's programs run at full speed.

### Bugs planted for the new checks

| Planted in the real binary | Caught? |
|---|---|
| A store leaves out the attributes of frames of over 1 MiB | Yes, by `attributes`, 36 times |
| A frame before a stream's extent does not widen it | Yes, by `extents`: "frame 3 is not_in_run, not lost". On that machine it counted as late, which gives exit code 2 |
| A listing of events skips the one after every fifth cursor | Yes, by `events`, in 172 of 561 cases |
| A batch's last frame gets 201 though it was refused | **Not at first,** when the act stopped after two refusals. It now goes on to 37, and `batches` caught it |
| Buffers never find a store slow | **No** |
| They also never move an order, and no task gets a second attempt for ten minutes | **No,** with either link of a store, or the worker's. Frames were saved 11 to 20 s late. At 20 kB/s the store kept falling silent, so the act at 100 kB/s was added |
| A late buffer never sends a frame just once | **No.** Frames were saved 8 s late, and none was refused |

So **`slow-machines` has not been seen to fail.** It shows that slow machines cause no loss, refusal, wrong answer or wait of two minutes, and not that any one remedy works.
In the first of those plays, `3-readable` failed once: a keeper answered 503 for a listed frame, five seconds after a store's link had turned slow. A slow store now has the allowance of a stopped one.

## The runs for release 0.1.0

They were played by a checker who wrote none of the product. The last two rows are independent checks that are not in this repository.

| What | Commit | Seed | Played | Result |
|---|---|---|---|---|
| Twenty parts | `b405773` | 1082311 | 100,560 frames, 31 GB, 222 faults | Every check held |
| `access`, `disasters` | `b405773` | 1082311 | 15,342 frames, 61 faults | **`limits` (bug 1756), `revocation` and `redone-outputs` failed** |
| `access`, `owners` | `6b777fc` | 1082311 | 10,728 frames, 13 faults | Every check held, though nothing was mended for `revocation` |
| `disasters` | `6b777fc` | 1082311 | 6,228 frames, 54 faults | **`redone-outputs` failed:** it demands a redo of an output that survived, and was readable |
| The recorded check of the commands | Both | 1082312 | 5,902 frames, 13 acts | 26 of 27 rules held. **Both times, a later pass had no result after 180 s.** The cause is unconfirmed |
| The review's 135 cases | `7a32259`, `b405773` | | 125 cases | They held, seven with a changed set-up. The rest, with its seven drills, have **no verdict** |

**At `7a32259`** (seed 1082233), `passes`, `users`, `edges` and `tasks` held, and `access` failed in two checks.
`worker-commits` failed because our forged reports lacked a new field, and so were refused as malformed. They now have it, with the same demands. `limits` found bug 1756.

**At `b405773`** the load average reached 582. Four checks failed, and none was changed.

- `limits` is bug 1756, whose mend came later.
- `revocation` opens a run, and at once kills every worker but one. The keeper logged that too few workers agreed on a build, and that it would wait up to five minutes. The act waits two. We take that for a race in the act.
- `redone-outputs` (**bug 1757, suspected**). One site was cut off for about three seconds, and the other's stores were emptied. Four of six outputs were made again. Two never were, and the pass was called complete.
  By reading, a small output travels inside a keeper's request, which TCP can deliver after the cut, so they may have survived. The act does not read them, so the record cannot tell. If they did not, outputs were lost in silence.
- In the check of the commands, a pass over two frames had no result after 180 s. That run's two other later passes had none either until about 390 s, and then finished. We infer that the prompt passes took every slot.

**At `6b777fc`**, `access`, `disasters`, `owners` and the check of the commands were played once more, with the same seeds and demands. The load average reached 300. Two checks failed again.

- `access` and `owners` held. `limits` had been mended. Nothing was mended for `revocation`, so its race remains.
- `redone-outputs` **failed again**, since one of six outputs was not made again. This time an uncommitted probe read each output after the act's demands. All four keepers served that one, with its first attempt and the right input.
  We then played the act twelve more times with the probe. Of 72 outputs, 60 were marked lost and replaced, and the other 12 were all served in the same way. None was both unreadable and unmarked.
  So **bug 1757 is the act's mistake**: it assumes that no output outlives a brief cut. The act is unchanged. The two outputs of the first run can no longer be read, and we did not trace how the survivors crossed.
- In the check of the commands, `accepted` **failed again**, in the same place: the pass `retry` of run 1 had 0 of 2 results after 180 s. Meanwhile a store was killed, then Corbel for long, and then Ridgeway was cut off.
  The other 26 rules held, over 2,955 frames and 6 acts. Overload is still only our guess. It has not been played on a quiet machine, so a fault in scheduling is not ruled out.

Of the review's cases, 104 held at `7a32259` and 62 at `b405773`, where time ran out. Five for bug 205 were given `Butterfly-Accept-Doubt`, and that for 408 today's protocol. One for 102 no longer needs `wait` to exit 0.
One for 403 could not be set up at either commit, since its gap was not recorded within 90 s. We did not find out why.

These were found on real processes:

| Bug | What was seen |
|---|---|
| 1750 | An archive that lost bundles of outputs never got them again, and nothing said so. The manual now does |
| 1751 | `where` called every stream a group, and gave no frame's state |
| 1752 | `get --dir` panicked if a fetch failed while the listing went on |
| 1753 | `get --file` of a whole pass stopped at the first task without that file |
| 1754 | A file with a name of 254 bytes was committed, and `get --dir` of its pass then failed |
| 1755 | Half of an output file was committed, when a background job that nobody waited for wrote it in two steps |
| 1756 | A store took a worker's output of more than `max_output`, since it allowed 4 MB for a log that was not there |

These attacks held. Each was played once, the first six at `fcb5097`.

| Attack | Outcome |
|---|---|
| Frames of 50 MB are held by one parity. Four stores are emptied in turn, one of them while it drains, and so are the buffers | All 32 came to be identical at both sites, and the parities were dropped |
| Frames of 1 B to 3 MB are held by two parities, and two stores are emptied at once. In another play a store is emptied between a deletion and its undoing | All 180, and all 100 |
| A drill for bug 1440: an uplink of 1.3 times the rate, disks of 1.5, buffers of 15 s | None of 600 frames was refused. The build before the mend was not played, so this does not show that the mend was needed |
| A cluster of f8cda1f is killed in mid-run with a site dark, and is opened by the new build | All 76 results stayed, and the run was finished |
| Raw bundles are deleted, shortened and changed, and then a whole archive is emptied | Each was back when we looked, 55 s later, with a `scrub_period` of 20 s |
| 1,760 small outputs are made while two stores, and then a site's, are emptied | None was lost |
| Outputs are destroyed whose logs differ at each attempt | They came back under their own names |
| One owner's nine passes meet another's one | 73 results against 71, in 10 s |

**Two wrong guesses.** One play lost frames, but it had destroyed disks in two locations. And if a site returns for seconds and goes dark again, some `held` frames read `unknown` until it is back:
8 of 240 with copies, and 32 and 70 with parity. We took them for exposed, but in the play where we looked, the dark site had all 32. Only the confirmation had been cut short.

No bug has been planted for the new part `owners`.

## The runs at `710fb4c` and `5dfb076`

They were played by a checker who wrote none of the product. The parts had 18 cores for twelve minutes. Five at once filled those, so allow nearly four cores a part.
The parts without a verdict are the first thing to play next.

**Bug 1401.** Two locations are emptied, and take a new run 1. The third returns with the old run 1, and the ledger is restored with `--accept-loss --join`. A `wait` that follows at once exits 0, and all 20 outputs are the old run's. `gaps` and `verify` exit 3.
The second play asked eight more times, from 2 s later, and `wait` exited 3 each time. By reading, the restore answers before its runs are marked as forked, and the stall takes a further commit. The restore should write that mark itself. It has no test yet.
The case as it was written has no `--join`. Its restore was rightly refused and `wait` exited 3, but time ran out before its verdict.

**Bug 1400.** In a rehearsal, one skipped frame raised the alarm that frames are not being saved, while the record showed each saved within a second. The gap's age was given to the frames in flight.

**Rehearsals.** `new-members` held at `f3e8e9e`. The first play of `map` was stopped in its first act, where it waited in vain: we had looked for the map's text in an answer that has it in base64.

**Changes to the check.** `wiped-cluster` had come to read today's runs only after the old disks were emptied, and now does so before that too. Buffers no longer call `take`, so the probes demand that they are refused there, and that all others are at `/bulk/orders`.

## The runs at `acc93b4`

The recorded check of the commands (seed 1120531) held its 27 rules, and 25 of the 26 cases for bugs 941 to 970 held. They were played by a checker who wrote none of the product. There was no time for the whole check, so it is the first thing to play next.

**A first play was our mistake.** Ten parts (seed 1120417), the check of the commands (seed 1120431) and some cases began on cores that CI was still using. We stopped them after three minutes, at a load average of 776, and judged no record.
Five cases had held, and nothing had reported a failure. CI's `big-frames.yaml` failed meanwhile, and we infer that this was why.

**The probes alone** (seed 1120517) were stopped when time ran out, with no verdict. 0 of their first 6175 cases had failed. About ten of the review's cases were played twice, since two queues overlapped.

## The review's older cases at `f96eba1`

They were played on two cores, to find a regression early, and found none. Of 45 that were played to their end, 36 held, none failed, and nine could not be set up. The play was then stopped to free the machine.

| Cases | Why they could not be set up |
|---|---|
| Six, of bugs 106, 109, 110 and 111 | Our mistake: we rehearsed the part `access` on the same two cores, and their nodes did not answer within a minute. That rehearsal (`d78b3f2`, seed 1120001) was stopped after five minutes with no verdict. `reader-limits` had held in its 356 cases |
| Two of bug 205 | A step of each is rightly refused. [Copies with the same demands held](bugs/bug-205-a-partial-calibration-is-called-whole.md) |
| One of bug 208 | `gfal-copy` did not end within 150 s, on cores that CI was using too. Played again with its progress printed, it copied all 120 files in under 50 s. We infer that it was starved |

## The runs at `8007f79`

All were played on one machine of 32 cores, at load averages of up to 654. The recorded check of the commands and the review's cases are independent too, but are not in this repository.

| What | Commit | Seed | Played | Result |
|---|---|---|---|---|
| All eighteen parts, alone on the machine | `8007f79` | 1061351 | 82,032 frames, 25 GB, 256 faults | All 106 checks held |
| The recorded check of the commands | `8007f79` | 1061411 | 2,440 frames, 7 acts | 26 rules held. **Failed:** `gaps`, in 3 cases of 386 |
| The same, with wrong clocks | `8007f79` | 1061413 | 2,266 frames, 8 acts | 26 rules held. **Failed:** `gaps`, in 2 cases of 579 |
| The review's cases for bugs that are not listed as open | `8007f79` | | 58 cases | 57 held. One of bug 403 **could not be set up** |
| The review's drills for bugs 301 and 303 | `886f618` | | 7 drills | All held, with no frame refused |
| The review's case for the open bug 503 | `886f618` | | 1 case | **Failed:** the result took 124 s, with a `deadline` of 60 s |

In all five cases `gaps` was asked at a site that was cut off. It printed no gap, said that no keeper could confirm its answer, and exited 3. The rule demands 0 if no gap is printed.
Exit 3 is what [the commands](../docs/commands.md) promise there since [bug 207](bugs/bug-207-keeper-behind.md), and what `cut-off-commands` demands. We hold the rule to be wrong, but did not change it or play again, so neither play is a pass.
The case of bug 403 waits for a long gap to be recorded as lost, but its lone frame beyond the gap is now taken for a stray. It could not be set up in earlier plays either.

They were played by a checker who wrote none of the code.
A play of `9d83854` with the same seed was stopped by hand after three minutes, because the program had changed. It had reported no failure, and was not judged.

**The rule `gaps`.** Each play of the recorded check of the commands had a cut in which the cut-off site knew of no gap in a run. `gaps` then exits 3 for its doubt, as it has since `6da274d`.
Both records were read again: every other exit 3 printed a gap, and no exit 0 did. The rule would be right if it allowed exit 3 with that warning, and only at a site that is cut off.

**The mend of [bug 927](bugs/bug-927-a-cancelled-pass-hid-a-mark.md)** was attacked on real processes. It held with restarted keepers, at both sites, for a discarded pass and for a redo of a redo. The cure that it advises works, and a sound calibration's run can still be deleted.
A redo and a deletion that were sent within 80 ms of each other were both taken at the fifteenth try, and the purge took the mark away. That is what is left of [bug 896](bugs/bug-896-restore-in-a-grace-loses-its-mark.md). With 1.5 s between them, the redo was refused in all 25 tries.
In three plays of three, `reprocess` said of a redo with a new file that it was stalled, since no store had the file. One was awaited, and completed unaided. We infer that the keeper had not yet heard of the copies. That is [bug 930](bugs/bug-930-a-new-pass-says-stalled.md).

## The part `strangers`

**Problem.** Three promises whose breach would give a second result, stop data taking or lose results had no check from outside.

**What was added.** One part with an act for each. CI does not play it. The message `revocations` and the form of that file were taken from the code.
Its first play stopped with an error of the act's own, which had left the cluster's name out of a key. Three bugs were then planted in one binary, and each act was played alone.

| Planted bug | Caught by |
|---|---|
| A keeper passes over an entry that it cannot read | `unreadable-value`, in 80 of 134 cases |
| A node believes one machine that is no keeper | `false-revocation`: 18 nodes refused the token. The cluster did not recover, and the play was stopped |
| A restore leaves the logs out | `new-members`: the results were not as they had been |

## The runs at `63c7942`

| What | Commit | Seed | Played | Result |
|---|---|---|---|---|
| The seventeen parts that there then were | `63c7942` | 1060127 | 83,568 frames, 26 GB, 245 faults | All 103 checks held |
| The new part `strangers` | `63c7942` | 1 | 234 frames, 11 faults | All held |
| The recorded check of the commands | `63c7942` | 1060201 | 2,683 frames, 6 acts | All 27 rules held |
| The same, with wrong clocks | `63c7942` | 1060202 | 2,764 frames, 6 acts | 26 held. **Failed:** one `verify` did not end within 150 s |
| The review's cases for bugs that are not listed as open | `e744032` | | 58 cases | 56 held. One of bug 106 and one of bug 403 **could not be set up** |
| The part `tasks` | `9d5e82c` | 1 | 4,044 frames, 11 faults | All held |

Each was played once. With wrong clocks, `verify` of a run of 2,022 frames and outputs was stopped after 150 s, at a load average of about 310.
A catalog's median time had risen from 0.03 s to 0.6 s. A `verify` of 1,564 that overlapped it ended with exit 0 after 118 s. After the load had ended, the two took 24 s and 23 s. So we infer that it was slow, and did not hang. That does not make the play a pass.

The review's cases were played at later commits. That of bug 106 gave up after 150 s of waiting for a repair that it slows on purpose. It was played twice more with its status printed, to trace that.
Both times the repair ended within 90 s, and the case held. We infer that the first was slower on the busy machine, but its status was not kept.
That of bug 403 cannot be set up as it is written, as at `33641c2`. That of bug 503 fails as [it did before](bugs/bug-503-a-deadly-frame-is-late.md), though its deaths stand for only a minute each.

## The runs from `09b0664` to `33641c2`

All were played on one machine of 32 cores, at load averages of 100 to 700. Only the last two rows have a verdict that was declined as too busy. The two runs after these were not finished.

| Commit | Seed | Parts | Result |
|---|---|---|---|
| `09b0664` | 90417 | all fifteen | **Failed:** `1-immutable`, in `nodes`. That was bug 102, which two acts now provoke on purpose |
| `4be6b3b` | 731905 | all sixteen: 74,802 frames, 215 faults | **Failed:** `roles` and `garbage`. All 55 failed cases asked for the call `digest`, which is now `digests`. The other 88 checks held |
| `4be6b3b` | 731905 | `access`, with the call's new name | All held |
| `4be6b3b` | 90417 | `nodes` | All held |
| `381723c` | 731906 | `disks`, `relay`, `runs`, `overlaps`, `users`, `tasks` | All held |
| `4042ee7` | 731907 | `ledger`, `runs`, `mistakes`, `users` | All held |
| `0cf8b66` | 864213 | all but `ledger`, `passes`, `access` and `killer`: 61,218 frames, 196 faults | All 74 checks that had cases held |
| `741c2e8` | 975318 | all sixteen: 81,480 frames, 212 faults | 93 checks held. **No verdict** (exit 2) for 1 of the 34 cases of `preemption` |
| `741c2e8` | 975318 | that act of `workers` alone | **No verdict** again, at the last of its six kills |

Both times the act waited for a further attempt at a frame whose worker it had killed, but that very process had made the frame's result, which was right. The act had noticed the 4 s attempt too late.
So six deaths in a row under one sound frame were not shown at this commit. The race was the act's own, and [has been mended](changed-tests.md).

An independent recorded check of the commands, which is not in this repository, played three seeds at `b4c11ad`, one of them with wrong clocks. Two held.
The third **failed** with bug 804, which has since been mended. In it, two `verify` commands did not end within 150 s while the machine was starved, which leaves that rule without a verdict there. [An entry below](#two-contents-and-the-part-users) has the details.
At `0cf8b66` it played seed 620481, and 620482 with wrong clocks: 5,226 frames and 16 acts. All its 27 rules held in both, so neither met bug 804.

**At `741c2e8` all three of its plays failed a time limit.** No rule about bytes, saved frames, results or exit codes was broken.

| Seed | Played | Failed |
|---|---|---|
| 510371 | 2,792 frames, 4 acts | Two `verify` commands took over 150 s. A site was not whole 120 s after a buffer was emptied |
| 730592 | 2,854 frames, 4 acts | An emptied site was not whole after 120 s |
| 730593, with wrong clocks | 3,033 frames, 3 acts | Two `verify` commands took over 150 s. The rule about `status` had no case |

We put that down to the machine. When sampled, the stores waited for a processor 40 to 300 times as long as they ran, and every frame was at both sites in the end.
Once the machine was quiet, the last seed's runs were each verified in 3 s, and seed 510371 was whole 0.5 s after the same fault. That second play was stopped before its audit. None of this makes the three plays passes.
At `ab22512`, which has the same program, seed 730601 held every rule, with 2,925 frames and 9 acts. The wrong clocks were not played again.
An earlier play of seed 730593 is void, since two recorders wrote to one file.

Of the review's 85 cases for the bugs 1xx, 2xx, 4xx and 501, 72 held at `741c2e8` and none failed. Six of the 72 were played twice, since their set-up had failed on the starved machine.
Two could not be set up: one of bug 205, whose opening at a lone site is no longer accepted, and one of bug 219, which timed out. The other eleven, for bugs 219 and 401 to 405, were not played to their end then. At `ab22512`, 11 of the 12 cases of bugs 219 and 402 to 405 held, and one of bug 403 could not be set up, as its journal entry explains.

### The run at `33641c2`

All of this was played at `33641c2`. The recorded check of the commands and the review's cases had eight cores, which they shared with CI, at load averages of 50 to 210.

| What | Seed | Played | Result |
|---|---|---|---|
| The recorded check of the commands | 913471 | 3,004 frames, 11 acts | All 27 rules held |
| The same, with wrong clocks | 913472 | 2,777 frames, 10 acts | All 27 rules held |
| The review's cases for bugs that are not listed as open | | 56 of 58 | 55 held, and none failed. One of bug 403 could not be set up as it is written |
| lab/verification | 913473 | Stopped after four minutes, to free the machine | **No verdict.** Only its part `tasks` was played to its end, with CI's seed, and held |

The three cases of bug 509 held, as did all those of bugs 102, 104, 107 and 512, which the starved machine had left in doubt.
The case of bug 403 needs a long gap to be recorded as lost, and its lone frame beyond the gap is now taken for a stray. Thirty frames there were not enough either. With thirty frames and a period of 1 ms, as in that bug's own test, it held.
The two drills of bug 303 were not played. Bugs 302, 305, 306 and 601 to 607 have no script.

**Bug 902 was found by reading the mend of bug 901,** and shown in the dispatcher's tests, not with real processes. A bad frame with an output that cannot be committed could wait half of `deadline` twice. In 18 of 64 variants its result came after the 15 minutes, by 23 s at most. No result was wrong. It has since been mended.

### The starved run before it

The machine had no idle time, and load averages of 200 to 1,300. The seed was 482617, but for the first row, which had seed 1.

| Commit | Parts | Result |
|---|---|---|
| `fe1f03e` | `edges`, and the act of `workers` with six kills | All held |
| `21311b6` | the first eight at once | **Stopped** after seven minutes, when none had ended. `late-opening` and `redone-outputs` had **failed** |
| `93fa00f` | `runs`, `killer`: 7,386 frames, 13 faults | All held, `late-opening` too |
| `93fa00f` | `workers`: 8,496 frames, 23 faults | 28 checks held, `preemption` among them. **No verdict** for 23 late cases of `3-answers` and 44 of `6-answered` |
| `93fa00f` | `disasters` | `redone-outputs` held. `ledger-restore` **failed** with bug 867, and the part was stopped |
| `93fa00f` | `nodes`: 16,818 frames, 21 faults | 27 checks held. **No verdict** for 16 late cases of `3-answers` and one of `6-answered` |
| `b6c180a` | `disks`, `relay`, `repair`, `ledger` | **Stopped** after nine minutes, as memory ran short, and not judged. One wait of `repair` had **failed** its limit, at a load of over 700. That was not traced |

- **`late-opening`.** The act was so slow that it opened its run 30 s after the first frame. The prompt pass rightly waits only 20 s there.
- **`redone-outputs`.** The act sent its frames 10 to 15 s into a cut, when both buffers' other frames were already only `held`. Three went with the destroyed site, and got loss records. The record does not have their own state, so that they were held too is inferred.
- **`ledger-restore`** owes nothing to the machine. A site's keepers and the ledger were destroyed from 40 s after that site's stores had been emptied. The frames had been repaired, but a full backup was made only once a minute. So `ledger recover` refused. That part of [bug 867](bugs/bug-867-backups-lost-with-the-ledger.md) has been mended since.

`mistakes`, `passes`, `access`, `overlaps`, `links`, `users` and `tasks` were not played to any verdict.

The recorded check of the commands has **no verdict** either. At `93fa00f`, seed 482618 was whole again after four acts. After the fifth, a cut of the readout, it **failed** its 120 s, commands ran out of time, and it was stopped before its audit.
Its nodes had waited for a processor about 140 times as long as they ran. Wrong clocks were not played.
Where Linux has `sched_autogroup_enabled`, all the nodes that one script starts share the weight that each node of lab/verification gets by itself. So do not play the two side by side.

The review has 60 cases for bugs that are not listed as open. Thirteen held, and 40 were not tried.

| Commit | Held | Failed | Could not be set up |
|---|---|---|---|
| `b561be1` | both of 101, and one of 102 | 104: the copy was not replaced within 30 s, at a load of over 500 | two of 102, and 107 |
| `93fa00f` | 104, at a load of about 250; 502; all of 504 to 508; 509 with a store down | 509 with a ledger member down, and with a keeper down | both of 512 |

The two cases of bug 509 got no result even once the missing machine ran. Two more tries of each ended without a verdict, and in the last such scripts' keepers waited about 300 times as long as they ran. They held at `33641c2`.

## Two contents, and the part `users`

**Problem.** Seed 90417 had found bug 102 only by its timing. The check also left out the commands, the archive's check, WebDAV, a program's limits, the cluster file and the logs.

**What was added.** `nodes` ends with an act that gives a name two contents while its stream goes on, and then empties stores. It comes after the drawn acts, so each seed keeps its order. The part `users` has seven new checks. CI does not play it.

| Check | It failed with |
|---|---|
| `two-contents` | `09b0664`, on both seeds tried: a rebuilt site never had both contents. That demand is a wait of two minutes, so on a busy machine it is reported as too busy to judge, with exit 2 |
| `cut-off-commands` | `09b0664`, in 11 cases. `results` listed 6 of 24 and exited 0 (bug 207) |
| `webdav` | `09b0664`, whose listings were short (bug 208) |
| `archive` | `09b0664`, which passed a rotten bundle (bug 109) |
| `program-limits` | `09b0664`, which committed a cut output (bug 202). **It missed that at first,** since the program exited too long before its `timeout` |
| `standing-passes`, `cluster-file`, `discreet-logs` | A build that left out the file's pass, let two stores share a machine, and logged addresses |

**The runs** are in [the table](#the-runs-from-09b0664-to-33641c2). The one change to the check after a failure is the name of the call `digests`.

**An independent recorded check of the commands** played seeds 510371, 510372 with wrong clocks, and 510373, at `b4c11ad`: 8,172 frames and 21 acts. The last two held. The first broke two rules.

- Ten files of `get --pass --dir` were not the committed outputs. Since bug 209, `get` fetches an output's replacement, and says so. A rule that allowed any announced replacement was tried, but a second reader found it less strict, so the play counts as failed.
  Eight of those originals could be read again after a cut, so `replaced_in` went away, and a later `get` gave other bytes than the earlier one. That is [bug 804](bugs/bug-804-a-replacement-is-taken-back.md).
- Two `verify` commands were stopped after 150 s. They began as the readout was cut off, and a catalog's median time then rose from 0.03 s to 2 s at load averages of up to 700, and `verify` took as long after the last fault.
  We put that down to the machine. In a shorter play with only that fault, twice, every `verify` ended within 40 s. That does not make the first play a pass.

## Tasks, files and bundles

**Problem.** The documents had gained grouped and chained passes, files, bundles and their restore, results that are backed up before they are shown, 503 in place of a guessed 404, a wipe by name, and two limits. The check knew none of them.

**What was added.** The part `tasks` puts four gathering passes over the load's own run, so that their inputs are skipped, late, poisoned and lost like any frames. The judge works out each task's inputs for itself.
What must be known exactly, such as a frame that only a dead buffer has, is sent in a run of its own. `disasters` and `ledger` each got one more act, at their ends, so that the seed draws the same order as before.
All of it was written from the documents. Code was read for the types of a result's new fields, and after the failures C8 and C9.

| | What the record showed | Change to the check |
|---|---|---|
| C8 | `worker-commits` failed in 242 of 1,134 cases, since keepers could not read its reports. A report had gained a field, the task's scope | The probe sends that field, empty |
| C9 | The new `costly-requests` began a 101st pass. It used the admin token, which cluster-file.md exempts | It uses the physicist's, and demands that the admin may go beyond |
| C10 | The new `incomplete` ran two results' `redo` commands as they stood, and the second was refused. Both call the pass `NEW-PASS` | It puts a name there |

**One fault was found in Butterfly.** In `links`, a buffer refused three frames for good, as `disk is full`, 0.1 s after its disk had room again. It went by a figure that is measured every 200 ms.
The judge put that down to the busy machine, but it can happen on any. A disk now measures again before it refuses a copy. The check is unchanged.
`TestCopiesLeaveRoomForRecordsAndForEachOther` had a drive that still reported 100 MiB free after taking 50. It now reports 50, and the demands are the same.

**That they can fail.** Butterfly at b64de13 showed all 12 results of `backed-up-first` while no store was up, where it now shows 6. That check, `4-one-result`, `4-listings` and `4-outputs` then failed.
Five values were changed in a real record of `tasks`: an input's sum, a file's sum, a present input to `lost`, an attempt and a bundle's member. Each broke the check that it should, and no other.
No bug was planted for the acts' own demands in `tasks`, or for the wipe by name.

**The whole run, at `498f8426`.** All 82 checks held, over 62,670 frames and 204 faults on eight machines. Seven parts were played twice: `xfs_io` was missing from the machines, so their first plays stopped at the first disk fault.
Two of those void records had a broken check, `bad-disks` and `no-silent-refusal`, each about a disk that the check believed it had failed and had not. Nothing but the tool changed between the plays.

**Again at `f1fede56`,** after the last changes to the product: all fifteen parts were played once, and all 82 checks held, over 61,878 frames and 204 faults.

## The second version

**Problem.** The promises had grown: bad disks, stores with several, a ledger that can be restored, runs and passes with a life, revocation and limits. The check knew none of them, loaded
its cluster with 2 MB/s, and took 25 minutes. The new acts were written from the design, the public contract and docs/, before any of Butterfly's code was read. Code was read after the first run:
the fields of two messages for the probes, and then the places where bugs were planted.

**Side by side.** Adding the new acts to the one cluster would have taken about 50 minutes (an estimate), and at 20 MB/s its frames would not have fitted in memory. Dropping the old acts would have checked less.
So the acts were divided among clusters that run at once. The price is about 21 cores, and that an act no longer meets the after-effects of those in other parts. No run now lasts over seven minutes, where one lasted twenty.

**A busy machine.** No limit was made longer. A case that is about lateness, and fails while the load average is above twice the number of cores, is reported as not judged, and the run then does not pass.

### Runs

All were on one machine of 32 cores, which was shared with other builds and tests. The load average passed 500 in most of them, largely through the check itself. That slowed the heavy parts to as little as 18.4 MB/s in runs 1 and 4; in run 6 they took 23 MB/s.

| | Butterfly at | Seed | Parts | Outcome |
|---|---|---|---|---|
| 1 | c3b55f9 | 1 | The ten that there then were | `nodes`, `links` and `killer` were stopped after four minutes to relieve the machine, and not judged; none of their acts' own demands had failed. In `access`, three probes failed (C1). All else held |
| 2 | 498af7e | 1 | `access`, `nodes`, `links`, `killer` | All held |
| 3 | 498af7e | 1 | `overlaps`, which was new, and `ledger` | All held |
| 4 | b4425fa | 1 | All twelve, in 9 minutes | `revocation` (C2) and `lease-takeover` (C3) failed. All else held |
| 5 | 58df01a | 1 | `access` and `workers`, after the changes for C2 and C3 | All held |
| 6 | 58df01a | 2 | `disks`, `relay`, `repair`, `ledger`, `runs`, `passes`, `overlaps`, in 7 minutes | All held |
| 7 | 58df01a | 1 | One act each of `disks` and `nodes`, after the changes for C4 and C5 | All held |
| 8 | faa8652 | 1 | All twelve: 85,314 frames, 28.7 GB and 128 faults, at a load average of up to 625 | 60 of 62 held, and the exit code was 2. `bad-disks` (C6) and `lease-takeover` (C7) each had one case that was too busy to judge |
| 9 | a7599fb | 1 | `relay` and `workers`, after the changes for C6 and C7 | `workers` held, with 6,714 frames and 23 faults at a load average of up to 105, and 5 of 5 attempts were taken over. `relay` could not be judged, and the exit code was 2: the machine's disk was full for a moment, which ended that part's record 20 s into its first act |
| 10 | a7599fb | 1 | `relay` again, unchanged: 3,504 frames, 3.4 GB and 3 faults, at a load average of up to 145 | All held |

**At `aabe809`, all fourteen parts** had 59,496 frames and 188 faults, on seven machines. 67 of 69 checks held. `roles` and `revocation` failed in `access`, because the check still sent POST for pieces,
and expected a redo's program to be told the redo's own name. A run at `0f091f4`, just before, had also failed on the machine that played `access`, and on no other; its record was not kept.
The check was mended, and an independent review added that a redo's results must be new attempts. Only `access` was played again. It held.

### What failed

No run found a fault in Butterfly. Seven faults were found in the check, C4 and C5 while bugs were planted.

| | What the record showed | Change to the check |
|---|---|---|
| C1 | `worker-writes`, `worker-commits` and `limits` got 400 for the `watch` with which they play a keeper. The message had gained a field | The probe sends that field |
| C2 | The act offered 24 frames, once each, right after a power cut, and the buffers did not yet listen. A node that starts may ask about revocations for 2 s first, as security.md says | The act waits until the buffers listen |
| C3 | Finding the running attempts took 5 s at a load average of 570. They take 4 s, so all twelve frames had their results before the keepers were killed, and no lease was left to take over | The demand is the same, but counts as one about lateness |
| C4 | `3-readable` held although a dead disk was never taken out of service. Its store logged no error, so we think that the disk had no frames yet | The act fails the fullest of the stores' first disks, and demands that it has frames. The bug is then caught |
| C5 | After a power cut, nodes exited because their directories could not be read. We think that a dying program's namespace still held the old mounts, so that the filesystems that had been shut down were mounted again | Remounting waits until the loop device is free, and lists the directory |
| C6 | `bad-disks` waited 120 s for every frame while both buffers' disks and a store's were failed. One frame, s000/1039, was sent 0.1 s before they began to fail and got 201. It was `held` and then `unknown`, as [disks.md](../docs/disks.md) says of a frame that is on failed disks alone. It came back within a second of the restart, and both sites served it in the audit | That act alone excuses a frame that is listed as `unknown` and was sent before the fault was in force, and demands it after the restart. No frame was stranded so in run 10, so only a test of the check has met the excuse |
| C7 | C3 came again: finding the running attempts took 6 s at a load average of 607, so no lease was left to take over | The act asks about its twelve frames at once. The frames and the demand are the same. In run 9 the asking took 0.04 s, but it has not been tried at a load like that of run 8 |

Other changes to the earlier checks: runs are opened; the physicist's token begins passes, since the detector's no longer may; the second pass begins after 20 s, not 45, and is paused now and then;
the audit has 48 readers, not 16; and a buffer's 500 counts as an offer that may have been taken, and is allowed only in the first 10 s of its disk's failure.

During the first run, filesystems took 45 GB of memory. We estimate that 20 GB of that was the zeros of 330 empty XFS logs, so the images now have holes there. The heavy load is also limited to five minutes.

Seen in passing, and not followed up: at a load average of 570, with no fault in force, keepers went back and forth within a second between "Buffers are filling up" and "The readout has room". No frame was refused.
In run 8, eight more frames that were already saved, on a buffer and the failed store, were also listed as missing and `unknown` until the restart. The change for C6 does not excuse those, so the act may fail on them again. [That answer was true](bugs/bug-708-four-cases-never-traced.md).
In `relay`, in runs 8 and 10, some frames that were never sent stayed `unknown` for up to 40 s before they got their loss records. That was not followed up either.

### Planted bugs

Bugs were planted in b4425fa, all in one binary but the last, and the acts that aim at them were played.

| Bug | Caught by |
|---|---|
| No disk ever leaves service | `bad-disks`; `3-readable`, with 34 reads, but only after C4 |
| A paused pass goes on | `4-paused`, `pass-control` |
| Every failure is committed | `held-failures` |
| An unopened run waits a hundredth as long | `late-opening` |
| Nobody gets 429 | `reader-limits` |
| A disk from before a wipe is not set aside | `wiped-cluster` |
| Revocations are not written to disk (planted in 15dc256) | `revoked-key`, `revocation`. The first try changed only one of the two callers that write them, so they were still written, and the check held |

No bug was planted for `repair`, `moved-stream`, `ledger-restore`, `wrong-end`, `deletion`, `one-build`, `hung-program` or `physicist`. Only the functions that the acts among them ask with are shown to fail, by a test.

## The first version

This is docs/verification.md as it stood when the first version was finished, word for word. "The check" here is the check of that time.

**The whole check was last played at 18001d2, after the last fixes, and every check held in all five runs**: four on one machine, and one on ten.
Earlier runs made fourteen [findings](#findings), some of them wrong answers. Those are fixed in Butterfly; three of the findings concerned only its documents.
A seed does not fix the timing, so a rare fault can pass unseen, and much is [not tested](#not-tested).

[verification/](../lab/verification) checks a Butterfly binary from outside. It was written from the design and these documents, by someone who
had not read Butterfly's code, and shares no client, recorder or checker with it or with the [drills](../docs/drills.md). There are two exceptions: the names of
the `/rpc` calls came from `internal/protocol/protocol.go`, before [wire.md](../docs/wire.md) had them, and the fields of `poll` from watching a real worker.

```sh
sudo go run ./lab/verification            # about 25 minutes; -seed N for another order of faults, -only PATTERN for some, -out DIR for the record
go run ./lab/verification judge -out DIR  # judge a record again
```

It needs Linux, `nft`, `ip`, `unshare`, xfsprogs, loop devices and some 10 GB of memory. The program exits 0 if everything held, 1 if something did
not, and 2 if the check could not be made. The report counts each check's cases, and says so if one had none.

### What is done

The cluster has 27 processes: 2 buffers of 24 MB; at each site 4 stores, 2 keepers and 2 workers; and 3 ledger members in each location. Each location has a network
namespace, and each node an XFS filesystem that loses what was not synced when its power is cut.

For some twenty minutes, six uneven streams close four frames a second, of new random bytes and up to 1.5 MB. Some frames are skipped, sent late, sent again, sent again with other
bytes, or poisoned. A second pass runs beside the prompt one. Clients ask every keeper for catalogs, results, frames and outputs throughout, also
inside a cut. In the end they read every frame from each site's own disks, and every output at each site. Meanwhile [these acts](../lab/verification/lab/schedule.go) are played, each once the cluster is whole again:

- a node of each role is killed; one of each is paused; every worker is killed; everything loses power
- a site is dark, and meanwhile: a store of the other loses its disk; or the readout is destroyed; or the readout loses power and the other site is destroyed
- the readout is cut off until it refuses frames, and then loses power
- all keepers and ledger members are down for longer than a buffer lasts, and the buffers lose their disks
- the sites lose each other; a site can send but not receive; a link sags
- a site returns with old disks while the other is paused; the readout returns with old disks
- a store, a ledger member and a buffer have full disks; a site's ledger members return with damaged files; bits flip on a site's stores
- a site's keepers restart under running attempts; they start with three of four stores silent, the buffers down and the other site emptied
- a store stays away beyond `store_grace`
- all workers are preempted ten times running, with notice and without; the worker of one sound frame is killed six times running
- a program fails everywhere; a frame crashes its program; a frame kills its workers
- after the audit, two later passes compete; a buffer is filled and slowly drained; and the whole ledger returns with old disks

An act that must know exactly what becomes of a few frames sends them in a [run of its own](../lab/verification/lab/quiet.go), which no other client reads.

### The promises

The results below are those of the five runs at **18001d2**, each played once. The check is as it was at 80d3658, which lengthened one act that had not failed. *Held* means in every run that has the check.
A run that holds is limited evidence: the six at bfa2b3d did not meet the ways of withdrawing `saved` that 7862c95 and bfe4075 then mended.

| At | Where | Frames | Faults | Checks that held |
|---|---|---|---|---|
| **18001d2** | One machine of 8 cores, seed 1 | 29,292 | 67: every act | All 44 |
| **18001d2** | Another, seed 2 | 27,918 | 67: every act | All 44 |
| **18001d2** | Another, seed 4 | 29,478 | 67: every act | All 44 |
| **18001d2** | Another, seed 7 | 28,932 | 67: every act | All 44 |
| **18001d2** | The testbed | 9,594 | 14 | All 32 |
| 80d3658 | One machine, seed 1 | 29,286 | 67: every act | All 44 |
| 80d3658 | Another, seed 2 | 27,918 | 67: every act | All 44 |
| 80d3658 | Another, seed 4 | 29,484 | 67: every act | All 44 |
| 80d3658 | Another, seed 7 | 34,452 | 67: every act | 43 of 44: not `crashing-program` (F14) |
| 80d3658 | The testbed | 9,594 | 14 | All 32 |
| 5c1a92c | One machine, seed 1 | 28,722 | 67: every act | All 44 |
| 5c1a92c | Another, seed 2 | 27,546 | 67: every act | 43 of 44: not `lease-takeover` (F13) |
| 5c1a92c | Another, seed 4 | 28,020 | 67: every act | All 44 |
| 5c1a92c | Another, seed 7 | 27,480 | 67: every act | All 44 |
| 5c1a92c | The testbed | 9,594 | 14 | All 32 |
| bfa2b3d | One machine, seed 1 | 29,298 | 67: every act | All 44 |
| bfa2b3d | Another, seed 2 | 27,552 | 67: every act | All 44 |
| bfa2b3d | Another, seed 3 | 28,026 | 67: every act | All 44 |
| bfa2b3d | Another, seed 4 | 27,858 | 67: every act | All 44 |
| bfa2b3d | Another, seed 5 | 28,422 | 67: every act | All 44 |
| bfa2b3d | Another, seed 6 | 30,450 | 67: every act | All 44 |
| 80a7d0a | One machine, seed 1 | 29,298 | 67: every act | All 44 |
| 80a7d0a | Another, seed 4 | 27,066 | 67: every act | 43 of 44: not `2-not-withdrawn` (F12) |
| 80a7d0a | The testbed | 9,594 | 14 | All 32 |
| a399154 | One machine, seed 1 | 18,618 | 67: every act | 43 of 44: not `contract` (F11) |
| a399154 | Another, seed 4 | 19,194 | 67: every act | All 44 |
| a399154 | The testbed | 9,594 | 14 | All 32 |
| ef09bfe | One machine, seed 1 | 18,390 | 67: every act | 43 of 44: not `ledger-backwards` (F9) |
| ef09bfe | Another, seed 4 | 19,506 | 67: every act | 43 of 44: not `2-not-withdrawn` (F10) |
| ef09bfe | The testbed | 9,594 | 14 | All 32 |
| ef09bfe | The testbed, with no probes | 9,354 | 17: a site with old disks, synced; then five times F6's power cut of everything, followed by a site with empty disks while the other is cut off | All 20 that had cases |
| ef09bfe | A shared machine, seeds 1 to 8, with only the act that damages ledger members' files | 3,042 | 8 | All that had cases |

Earlier, seed 1 failed at e69b7a0 (F5) and at 5ee88da (F7, F8), where the testbed's run failed too (F6).

The testbed has 9 machines and one for the clients, 25 ms each way between locations, and 3 stores a site. Three machines with no keeper or buffer have clocks an hour wrong. Its 14 faults are done to whole machines,
as when F6 was found: cuts of each location, pauses, power cuts, a slow disk, a site with old disks that were copied without a sync, and empty ones for a machine, the readout and a site.
Twelve of the 44 checks need the one-machine cluster.

| Promise | From | Attack | Check | Result at 18001d2 |
|---|---|---|---|---|
| 1. Saved means durable in two locations | design | Each location is destroyed while another is dark. Nobody may claim a frame from across a cut | `2-saved-survives`, `1-two-locations` | held |
| With a site dark, only pinned frames are saved, up to `pin_share` | promises | A cut that outlasts the pins | `1-pins` | held |
| 1. Saved frames become identical at both sites | design | Every frame is read at each site and compared with what was sent | `1-both-sites` | held |
| No wrong byte is served | disk-format | Reads during every fault, and after 60 bits are flipped at random | `1-right-bytes`, `1-both-sites` | held |
| A store rereads all within `scrub_period`; rot is mended unasked | cluster-file | 24 unread frames of all three layouts rot, one after another. Each must be in `damaged/` within 40 s of its flip, and is then read once with `local=true`: as the period ends, or 5 s after it was found if that is later | `scrub` | held |
| A full store is routed around, and a ledger member with a full disk rejoins | design, ledger | Both are filled while the other site's link sags. No frame may be refused | `6-refusals`, `recovery` | held |
| A silent store's copies are replaced after `store_grace` | promises | A store stays away until its site serves its frames again | `store-grace` | held |
| Frames are immutable: 200, 409 and 410 for a second offer; a forgetful buffer's other bytes are flagged, and the earlier served | promises | Second offers up to 20 s later, across every fault | `1-immutable`, `1-right-bytes` | held; **F3** in the document |
| 2. No saved frame is lost | design | Every act. No allowance is made | `2-saved-survives` | held |
| 201 survives a power cut; `held` survives any one machine | promises | Power cuts with full buffers; a store wiped after the pins ran out | `2-unsaved-survives` | held |
| Saved is not withdrawn; a site learns it again before it answers | promises | Each keeper's answers are compared with its own earlier ones, and its peer's of 3 s before, also when a site returns with empty or old disks | `2-not-withdrawn` | held; **F1, F6, F10 and F12** before |
| A new keeper says nothing of a run whose records it may lack | promises | Keepers start with each store in turn as their only one, and nobody else who remembers. They have 11 s each time, which is 6 s beyond their wait for silent nodes | `2-not-withdrawn`, `3-answers` | held; **F10 and F12** came as this act ended |
| 3. A prefix and a list that add up; no frame is both lost and saved | design | Every catalog, some 9,000 a run | `3-adds-up` | held |
| 3. No gap is silent; `as_of` is true; the tail shows | design, promises | Skipped frames, dead buffers, cuts; a run that ends beyond its last frame | `3-known`, `contract` | held |
| `as_of` does not stay old, or at zero | promises | Every catalog that is 15 s from the last fault must be less than 15 s old | `3-fresh` | held |
| What is not `missing` can be read there | wire | Reads of frames just listed; the audit | `3-readable` | held |
| A cut-off site still answers | design | No keeper may be without a catalog for 15 s | `3-answers` | held |
| 4. One result a pass, also in a partition and after amnesia | design, ledger | All keepers' listings of two passes are compared, through splits, pauses, and wiped and old ledger disks | `4-one-result` | held |
| A listing has one order, and its cursor works at either site | results | A follower at each keeper, and one that moves at each step; past the first pack | `4-listings` | held |
| 4. Every saved frame has a result, the prompt one within 15 minutes; only a frame that always fails is `failed` | design, programs | Poisoned frames, stalling attempts, killed workers | `4-every-frame` | held |
| Preemption fails no sound frame, and does not make it late | programs, promises | Slow frames lose every worker ten times; one loses only its own, six times. Each next attempt, and the result, must come within 2 minutes | `preemption` | held; **F5** before |
| A frame that kills its workers is `failed` within 15 minutes, and no other is | programs | One such frame, among slow ones that die with it | `killer-frame` | held |
| A crash of a resident or shared program fails only the guilty frame | programs | The same, in both conventions | `crashing-program` | held; **F14** before |
| A program that fails everywhere commits nothing, says `stalled`, and goes on once mended | programs | A program with one process a frame fails for 20 s, and is then mended on one worker of four | `broken-program` | held; **F7** before |
| Later passes share the workers equally | physicists | One begins behind another's backlog of 180 slow frames. Each must get at least a third as many results as the other | `sharing` | held |
| Any keeper of the site can take a lease over | security | Both restart. At least one of the running attempts must win | `lease-takeover` | held, and every attempt won: 3, 5, 4 and 3 with seeds 1, 2, 4 and 7; **F13** before |
| Keepers refuse a ledger that has gone backwards, and saving goes on | results | All nine members get old disks; then two keepers lose power. No result may change, go or be added | `ledger-backwards` | held; **F9** before |
| Only the winner's output is seen, at both sites; it is lost only with a site, and then listed | promises | Each output names its attempt and input, and has a nonce. In the audit a lost one must read 410, as some 1,600 reads did with each seed | `4-outputs` | held |
| Commits go on while a site is dark | ledger | Frames sent in a cut of 20 s must get results in it | `4-commits-go-on` | held |
| The cluster recovers with no operator | ledger | After each act, every node must be ready and every frame at both sites within 2 minutes; no node may exit | `recovery`, `no-crash` | held |
| A location's ledger members rejoin with empty, old or damaged disks; a cold start needs no operator | ledger | Each is played under load | `recovery`, `no-crash`, `4-one-result` | held; **F8** before |
| 5. A refusal has a durable loss record, and every other gap gets one | design | Power is cut after the refusals, before any site can hear of them | `5-loss-records` | held |
| 5. Unsaved frames are never reported as saved; a late frame supersedes its loss record | design | Every catalog is compared with what had been sent by then | `5-no-false-word`, `1-both-sites` | held |
| A loss record gives the true reason; a buffer whose own disk is full refuses on record | promises | Each reason is compared with what the sender saw | `5-loss-records` | held |
| 6. No needless refusal; saving waits for no keeper or ledger; an emptied buffer takes frames at once | design | A refusal is allowed only with both sites out of reach, after half a buffer of frames, or while that buffer's own disk is full | `6-refusals`, `6-answered` | held |
| A full buffer keeps a frame for its `wait`, and for 2 s while it drains | wire | A buffer is filled in a cut, and is offered more as a slow link drains it | `full-buffer` | held |
| The statuses of the public interface; a run nobody opened; passes; deletion; a pass names no command line | wire, design | Each documented status is provoked, here or by the load, but for those [below](#not-tested) | `contract` | held; **F11** before |
| 401 without a token, 403 outside its scope | security | Every public request at every node, with no token, false ones, the wrong scope, and a worker's certificate | `tokens` | held |
| A ticket opens one frame, at one store, for a minute | security | Each character altered; other frames, paths, stores and methods; a replay after 62 s | `redirects` | held |
| Each call admits only its roles | security | Every call with every role, a token, and certificates that are self-signed or signed by a worker | `roles` | held |
| A worker cannot reach the ledger | security | Both etcd ports of every member, with every role and the forgeries | `ledger-ports` | held |
| A worker cannot store a raw frame | security | Raw frames, packs of results and paths, with every mark, at every store and buffer; rivals to a committed output | `worker-writes`, `unharmed` | held |
| A worker can report only an attempt that it was leased | security | It reports another's attempt, a stolen lease, attempts of its own making, and its own MAC for another frame, pass or output; as finished and as failed, at each keeper | `worker-commits` | held |
| Sizes and idle clients are bounded | security | Each limit is exceeded; clients stall in the handshake, the headers and a body | `limits` | held; **F2** in the document |
| TLS 1.3 only; malformed messages do no harm | security | Older TLS, plain text and noise at every port; broken HTTP/2, CBOR, JSON and paths | `garbage`, `unharmed` | held |

A frame that was never called saved may be lost only if its buffer's disk (and no site had it yet), or a whole site's disks, were destroyed within 5 s of its sending or during the
fault in which it was sent. Every allowance is in [allowances.go](../lab/verification/judge/allowances.go) or beside its check.

### Findings

| | Found at | What | Outcome |
|---|---|---|---|
| F1 | 14c35d1, seed 1 | A site that returned with old disks, while the other was paused, listed saved frames as `held` for a quarter of a second | Fixed in 29beed3 |
| F2 | 14c35d1 | A client that stalled in its handshake or headers was kept for longer than the "about 30 s" in security.md | The document now says 2 minutes |
| F3 | 40b66f5, seed 2 | The same bytes again got 201, not 200, for a held frame that had been destroyed with its site | Butterfly is right, and saves the frame. wire.md did not say so |
| F4 | 660b121 | wire.md named few of the calls between nodes, and no JSON fields | Added, but for the fields of the calls |
| F5 | e69b7a0, seed 1 | **Promise 4 was broken.** A sound frame that lost the same worker again and again was held back for ever longer, while other workers were free: 288 s in the check. With 10 s of work and six deaths it had no result after 18 minutes | Fixed in 069e552. The check is unchanged, and holds. The case with 10 s of work was not played again |
| F6 | 5ee88da, the testbed | Ridgeway returned with empty disks while Corbel was cut off. For 2.8 s, until the cut ended, both its keepers listed one of 8,126 saved frames as `unknown`, with a fresh `as_of`. That frame had been acknowledged 0.3 s before an earlier power cut of the whole cluster, so its buffer may never have recorded it as saved. The frame survived | Fixed in bc48c1e: [nobody had told the buffer](catalog.md) that the frame was saved |
| F7 | 5ee88da, seed 1 | A pass whose program fails everywhere did not say `stalled` within 140 s. It was not tried at all for 222 s, until an older pass had cleared a backlog of 800 frames, at a load average of 350. It committed nothing wrong, and finished once it was tried | Fixed in 7166fbd: later passes now share the workers. The check is unchanged |
| F8 | 5ee88da, seed 1 | A ledger member that started with a bit flipped in each file died of a segmentation fault in bbolt's check of its pages, where [ledger.md](../docs/ledger.md) says that it starts blank. The other eight went on. When it was next started, it did start blank and rejoin | Fixed in 0156aa4: [its files are checked first](ledger-damage.md) |
| F9 | ef09bfe, seed 1 | All four keepers refused a ledger that had gone backwards. Two then lost power, 8 s after the writes that it lacked. Restarted, they **took the old ledger and committed on it**, and listed 391 results where 385 had been shown. The six frames whose results it had lost were among them, so those were committed twice | Fixed in eb2a7d2: the directory was not synced after `ledger-seen` was renamed. Kept as `TestMarksSurviveAPowerCut`. The check is unchanged, and holds |
| F10 | ef09bfe, seed 4 | A held frame was destroyed with its site, got a loss record, was sent again, and was saved. Later the other site returned with empty disks, as the buffers and all keepers restarted. For under 0.4 s both its keepers listed the frame as `lost` by the old record, one with a fresh `as_of`. The frame survived | Fixed in a399154: [saved supersedes a loss that came before it](catalog.md). Kept as `TestAnOldLossDoesNotReturnToAFrameThatWasSavedSince`. The check is unchanged, and holds; but a seed does not fix the timing, so only that test is sure to meet the case |
| F11 | a399154, seed 1 | With no fault in force, a pass was begun at Corbel (201), and 10 ms later the same request got 201 from Ridgeway too, where [wire.md](../docs/wire.md) says 200. A keeper takes the status from its own view, which may lag behind the ledger. Only the status was wrong: other parameters got 409, and each frame had one result | Fixed in 2f4ea0d: the ledger decides. Kept as `TestOnlyTheFirstToBeginAPassIsToldThatItDid`. The check is unchanged, and holds; but so it did at 80a7d0a, which still had the fault |
| F12 | 80a7d0a, seed 4 | **Saved was withdrawn, by a false loss record.** A frame was sent once, and was listed as saved 0.24 s later. Seven minutes on, Corbel returned with empty disks as the buffers and all keepers restarted, and for 0.13 s both its keepers listed the frame as `lost`, `destroyed`; at least the first such catalog had an `as_of` of zero. The record was dated 23 ms after the frame's 201, when only workers were being killed and nothing was destroyed. The frame survived | A cause was reproduced and fixed in 1ae6b31. The check is unchanged, and holds, with seed 4 too; but it had met the case in only one run, so that is weak evidence |
| F13 | 5c1a92c, seed 2 | Ridgeway's keepers were killed and restarted at once, 0.1 s after twelve frames of 4 s were sent. Their stories had named five attempts at Ridgeway's workers, and none of those won. A restarted keeper leased the frames anew, and each had one right result, after 7 s in place of 4. With seed 4 three of seven won, and with the other two seeds all five | Fixed in 36139f8: a restarted keeper that heard a worker's farewell [marked its leases as unwanted](leases.md#bugs-found), and dropped them when the worker moved back. Kept as `TestAWorkerReturnsToItsRestartedKeeper`. `lease-takeover` is unchanged, and holds, with all 21 attempts taken over at 80d3658 and all 15 at 18001d2; but a seed does not fix the timing, so only that test is sure to meet the case |
| F14 | 80d3658, seed 7 | With no fault in force, a keeper at Corbel answered 404, "corbel has not heard of run 5", to the request that begins a pass. Nobody had opened that run, and its first frame had been acknowledged 12 ms before. The act asks only once, so the pass never began, and its 14 further demands on that pass failed too. In the prompt pass the same twelve frames had the right results | Fixed in 31d47c8: the request [waits up to 3 s for news of the run](one-result.md), and [wire.md](../docs/wire.md) now lists the 404. Kept as `TestAPassCanBeginAsSoonAsItsRunHasAFrame`. The check is unchanged, and holds. Seed 7 again asked for the pass 9 ms after that run's first frame, and got 201 after 0.1 s. That is one case, and seed 7 had also passed at 5c1a92c, which had the fault |

The check was changed after it had failed:

- `limits` waits 130 s for a stalled handshake, not 45 s (F2).
- `1-immutable` accepts that 201, but only if a site was destroyed between the offers, and the frame had not been saved before and is afterwards (F3).
- `contract` wants 409 from a buffer for a deleted run. It wanted 410, from a wire.md that had since been changed.
- The audit now waits for one `scrub_period` (40 s) after the bits flip. With seed 3 at d6e6964 it read three rotten frames after 37 s, before the scrubber had to have found them.
  Their site answered 404 for its own disks, and mended them within 0.2 s. That left the period itself unchecked, until `scrub` was added.
- `worker-commits`, while it was being rewritten for leases' MACs, failed for its own mistakes: numbers of polls used twice, a state that does not exist, and reports in a form that had since changed. It also demanded that a second keeper commit a lease
  whose first keeper was alive and not told. That keeper had the frame done again, which costs only effort, and nothing promises otherwise. `lease-takeover` took that demand's place.

Three runs were void and are not counted: in two the machine ran out of process IDs, and in one the check's own paused nodes got a SIGHUP from its shell, which is now prevented.

### That the checks can fail

[judge_test.go](../lab/verification/judge/judge_test.go) breaks a sound record in 39 ways, at least one for each check. The probes of roles, ports, tickets and workers also make the permitted request, to show that a refusal is not
a misunderstanding. Each power cut proves on a file of its own that it dropped an unsynced write. And with
`fsync` made to do nothing in the real buffers and stores (a seccomp filter around the binary, given as `-binary`), ten checks failed, among them `2-saved-survives` with 364 frames.

The other checks have each been seen to fail on real processes:

| With | Failed |
|---|---|
| Butterfly at cc837b8, before it had these guarantees | `worker-commits` (three forged outputs won; reports were maps then), `2-not-withdrawn` (17 catalogs), `killer-frame` (82 workers died in 15 minutes) |
| Butterfly at e69b7a0 | `preemption` (F5) |
| Butterfly at 5ee88da | `sharing` (20 results against 120), `full-buffer` (refusals within 0.1 s) |
| A wrapper that gives nodes a `scrub_period` of 100 s and a `store_grace` of 10 minutes | `scrub` (24 frames of 24), `store-grace` |
| One that changes a keeper's `lease.key` and deletes its `ledger-seen` at each start | `lease-takeover`, `ledger-backwards` |
| One that puts other programs in place of the check's | `broken-program`, `crashing-program` |

### A deployed cluster

The clients need only a connection file, a token, and a machine that stays outside the faults and reaches every node. The cluster's `prompt` program must be
`{command: [verification, program], resident: true}`, and `pin_share` the default. Six streams on buffers of 24 MB will fill in a cut of 30 s.

```sh
verification record -connect connect.json -token tokens/admin -run 9000 -for 4m -capacity 24000000 -out DIR
verification probe -cluster cluster.yaml -run 9000 -out DIR   # without faults; it needs the secrets and spare max_slots for the first worker, and commits a false output in run 9003
verification judge -out DIR
```

Cause the faults while `record` runs, destroying one location at a time, and before judging write a line for each in `DIR/faults.jsonl`. The outer times must
cover the fault, and it must have been in force throughout the `firm` ones. The kinds `cut`, `wipe`, `old` and `full` have a meaning; any other only says that its nodes were down.

```json
{"from": "2027-03-01T09:00:29Z", "to": "2027-03-01T09:01:01Z", "fault": {"kind": "cut", "location": "corbel", "firm": {"from": "2027-03-01T09:00:31Z", "to": "2027-03-01T09:00:59Z"}}}
{"from": "2027-03-01T09:01:30Z", "to": "2027-03-01T09:01:40Z", "fault": {"kind": "wipe", "nodes": [{"location": "ridgeway", "role": "store", "addr": "rw-1.example:7000"}]}}
```

### Not tested

- **Speed and size.** The load is 2 MB/s. The README's figures, the order of a link's use, that a frame crosses a link once, and the ledger's size are not checked. Nor is promise 6 with large frames on a short link, or a second copy that goes from site to site because its buffer has too much in flight.
- **How bytes travel.** That a broken transfer resumes, a long one is not timed out, a hot stream spreads, a slow store is passed over, and two short links share the frames. A sag is played, but only its outcome is judged.
- **The 15 minutes** are only weakly tested by faults of half a minute. No sound frame loses three workers at every keeper, so the bound on how long it is then held back is not tried.
- **Long times.** A scrubber with more than a gigabyte to read. A site that never returns, draining, a new keeper that outwaits `store_grace`, a deleted run and old disks, indexes of packs and their shipping to the stores, and certificates' expiry and renewal.
- **More than one location's frames at once.** Also ledgers of one member a location, an external etcd, and damage to a buffer's files or to a running ledger member's: that it answers nothing from a rotten revision, and starts blank.
- **The ledger's table of waits**, but for a dark site, one location's disks and a cold start. That commits go on is judged only while a site is dark, not the readout, and not with members restarting meanwhile.
  Nor where the lead goes, a changed list of members, a value that a keeper cannot read, a commit that lands after its run was deleted, or the way back from a ledger that went backwards, after which no pack of the lost history may be shown.
- **The disk format's recoveries**, but for a kill, a power cut, a full disk and flipped bits: a failed sync, a missing file or log, a rebuild, another version. A directory is copied while in use only on the testbed, with its nodes paused.
- **Some answers.** Of the status, the lists of runs and frames, a story, a pass's counts and a result's times and checksums, little more is checked than who may read them. Not provoked: 409 for deleting a run whose pass is incomplete, 201 for a pass whose answer the ledger lost,
  404 for a pass of a run that stays unheard of, 410 for an output whose loss is recorded while it is being read (the case that 464d120 mended), the wait of large uploads, and a buffer that forgets a name after two later runs. A keeper's 503 is allowed, never demanded. The 5 s and 20 s before a loss record are not timed, nor the 5 s for which its buffer must have been answering, nor the 5 s that a new keeper waits for a silent buffer or store.
- **Wrong clocks** on keepers and buffers, and torn writes: a power cut here drops what is in the cache, and keeps all that reached the device.
- **What cannot be seen from outside**: that extra copies and losing outputs are deleted, and that a store syncs before it answers where no act makes that matter. The audit reads outputs through each site, not from its own disks.
- **That `as_of` is zero** while a site cannot account for a frame, that news of `saved` goes round when a site's stores all die at that moment, and that a buffer writes down what it has seen saved: no act aims at these.
- **Programs** that hang for good, that a worker lacks, or whose output is empty or as large as `max_frame`. The prompt pass's priority, when a backup starts, that a failure took three workers and keeps its reason, and that a program's children are killed with it.
- **OIDC** and WLCG scopes, a ticket after its store restarts, a caller's check of whom it has reached, a client that stops reading, and a node that lies within its role.
- **[Operations](../docs/operations.md)**: a rolling restart or upgrade, adding a node, replacing a token, and that deleting a run frees room. Also the cluster file's mistakes, a directory's lock and owner, what `init` writes, and [deploy/](../deploy).
- **The commands** and their exit codes, the manifest, the Go client, the dashboard, metrics, alerts and logs, ranges, grid tools and their listings, `checksum`, `demo`, `bench`, `drill` and `up`.

## An attack on the watch, calibration, eviction and parity

Each was found on real processes, and held when it was played again after its mend.

| Bug | What was seen |
|---|---|
| 1580 | A child's exit cut six kinds of call short in a watched program with no handler, and the wrong outputs were committed |
| 1581 | A watched program hung if a thread other than its first called `exec` |
| 1582 | A service to which a program had spliced its frame read another frame's bytes, in 8 of 10 |
| 1583, 1584 | A calibration made of no input was taken as whole. After a long gap, calibrations were decided too slowly |
| 1585 | New stores on one host waited for each other for good |
| 1586, 1587 | Data was called safe after its archive had left the cluster file, or was known to have lost it |

No attack made a site evict a frame that its archive lacked, or lose one that was held by parity. No bug has been planted for the part `parity`.

## Every promise, its attack and its check

This is the detail behind [docs/verification.md](../docs/verification.md).

Only the fields of a few messages between nodes, which the documents leave out, were taken from the code.

If something was late while the load average was above twice the number of cores, the report says `TOO BUSY TO JUDGE`, and the exit code is 2. A wrong answer is never excused in this way.

### What is done

There are 21 [parts](../lab/verification/lab/parts.go), each with a cluster of its own: 2 buffers; at each site 3 to 8 stores, 2 keepers and 2 workers; and 3 ledger members in each location. Each location has a network
namespace, and each disk is an XFS filesystem that can fail, hang, fill up, or lose what was not synced.

Six uneven streams close four frames a second, of new random bytes. Some frames are skipped, sent late, sent again, sent again with other bytes, or poisoned. A second pass runs beside the prompt one.
The *light* load is 2 MB/s. The *heavy* one is about 23 MB/s for up to five minutes, with a frame of 50 MB every 8 s, and its stores have two disks each. Clients ask every keeper for catalogs, results, frames and outputs throughout, also
inside a cut. In the end they read every frame from each site's own disks, and every output at each site.

Meanwhile the part's *acts* are played, each once the cluster is whole again. An act is a few faults that overlap. One that must know exactly what becomes of some frames sends them in a run that no other client reads.

| Part | Load | Its acts |
|---|---|---|
| `disks` | heavy | Stores' disks fail and hang, also while frames are only held |
| `relay` | heavy | The disks of buffers, ledger members and a store fail or hang together |
| `repair` | heavy | Dead stores, full stores, a moved stream, and an emptied site that is cut off |
| `ledger` | heavy | The whole ledger is lost four times, and is recovered; the cluster is wiped under a new name |
| `runs` | light | Runs are opened late or never, ended wrongly, hung, deleted and brought back; every disk is emptied, and an old one returns |
| `mistakes` | light | A dark site purges; a deleted number is used again; a worker has an old build; a disk is mounted late; frames are sent wrongly |
| `disasters` | light | Two locations lose their ledger disks; outputs are destroyed with their site; stores crawl and keepers fall silent; results cannot be backed up |
| `passes` | light | Passes are paused, cancelled, given another build, broken, and made to compete |
| `access` | light | A key and a token are revoked; a reader exceeds its limit; every port and request is probed |
| `overlaps` | light | Revoking, deleting and relaying while disks are bad; a keeper's disk; flipped bits |
| `nodes` | light | Kills, pauses, power cuts, dark sites and destroyed locations; two contents under one name, in a run that goes on |
| `links` | light | Split, one-way and sagging links; old, full and damaged disks; keepers that start with silent stores |
| `map` | light | With `cluster apply`, machines are added, drained and given up, and a stream is moved |
| `eviction` | light | Runs are evicted beside a flawed archive, and through power cuts; a site is destroyed with its archive |
| `workers` | light | Preemption, broken and crashing programs, a store beyond its grace, a full buffer, a ledger that goes backwards |
| `killer` | light | A frame kills every worker that takes it |
| `users` | light | Once the load has ended: the commands at a cut-off site, WebDAV, the cluster file, a program's limits, a flawed archive, and the logs |
| `edges` | light | Once the load has ended: runs that end badly or not at all, wayward programs, a misplaced cursor, an open file, and a cluster that grows |
| `strangers` | light | Once the load has ended: a value that no keeper can read, a false revocation, and a ledger with new members |
| `tasks` | light | Four grouped and chained passes go through a dark site, a dead and a destroyed buffer, killed keepers and preemption; the run is fetched as bundles, and another is restored |

### The promises

| Promise | Attack | Check |
|---|---|---|
| 1. Saved means durable in two locations | Each location is destroyed while another is dark. Nobody may claim a frame from across a cut | `2-saved-survives`, `1-two-locations` |
| With a site dark, only pinned frames are saved, up to `pin_share` | A cut that outlasts the pins | `1-pins` |
| 1. Saved frames become identical at both sites | Every frame is read at each site and compared with what was sent | `1-both-sites` |
| No wrong byte is served | Reads during every fault, and after 60 bits are flipped at random | `1-right-bytes`, `1-both-sites` |
| A store rereads all within `scrub_period`; rot is mended unasked | 24 unread frames of all three layouts rot, one after another. Each must be in `damaged/` within 40 s of its flip, and is then read once with `local=true`: as the period ends, or 5 s after it was found if that is later | `scrub` |
| A full store is routed around, and a ledger member with a full disk rejoins | Both are filled while the other site's link sags. No frame may be refused | `6-refusals`, `recovery` |
| A silent store's copies are replaced after `store_grace` | A store stays away until its site serves its frames again | `store-grace` |
| Frames are immutable: 200, 409 and 410 for a second offer; a forgetful buffer's other bytes are flagged, and the earlier served | Second offers up to 20 s later, across every fault. Each site is given other bytes under one name, in a run that goes on | `1-immutable`, `1-right-bytes`, `two-contents` |
| Both contents of a name are kept at both sites, and the saved one is served, also while a run is live | A buffer with a new disk takes other bytes while the keepers and a store are down. The stream never pauses. One site's stores are emptied, and then the other's store with the saved bytes | `two-contents` |
| 2. No saved frame is lost | Every act. No allowance is made | `2-saved-survives` |
| 201 survives a power cut; `held` survives any one machine | Power cuts with full buffers; a store wiped after the pins ran out | `2-unsaved-survives` |
| Saved is not withdrawn; a site learns it again before it answers | Each keeper's answers are compared with its own earlier ones, and with all that its peer had given before, while stores crawl and keepers are paused and killed. It may lag by 3 s only if both a keeper and a store were struck. Also when a site returns with empty or old disks | `2-not-withdrawn` |
| A new keeper says nothing of a run whose records it may lack | Keepers start with each store in turn as their only one, and nobody else who remembers. They have 11 s each time, which is 6 s beyond their wait for silent nodes | `2-not-withdrawn`, `3-answers` |
| 3. A prefix and a list that add up; no frame is both lost and saved | Every catalog | `3-adds-up` |
| 3. No gap is silent; `as_of` is true; the tail shows | Skipped frames, dead buffers, cuts; a run that ends beyond its last frame | `3-known`, `contract` |
| `as_of` does not stay old, or at zero | Every catalog that is 15 s from the last fault must be less than 15 s old | `3-fresh` |
| What is not `missing` can be read there | Reads of frames just listed; the audit | `3-readable` |
| A cut-off site still answers | No keeper may be without a catalog for 15 s | `3-answers` |
| 4. One result a pass, also in a partition and after amnesia | All keepers' listings of two passes are compared, through splits, pauses, and wiped and old ledger disks | `4-one-result` |
| A listing has one order, and its cursor works at either site | A follower at each keeper, and one that moves at each step; past the first pack | `4-listings` |
| 4. Every saved frame has a result, the prompt one within 15 minutes; only a frame that always fails is `failed` | Poisoned frames, stalling attempts, killed workers | `4-every-frame` |
| Preemption fails no sound frame, and does not make it late | Slow frames lose every worker ten times; one loses only its own, six times, and cannot finish before the last. Each next attempt, and the result, must come within 2 minutes | `preemption` |
| A frame that kills its workers is `failed` within 15 minutes, and no other is | One such frame, among slow ones that die with it | `killer-frame` |
| A crash of a resident or shared program fails only the guilty frame | The same, in both conventions | `crashing-program` |
| A program that fails everywhere commits nothing, says `stalled`, and goes on once mended | A program with one process a frame fails for 20 s, and is then mended on one worker of four | `broken-program` |
| Later passes share the workers equally | One begins behind another's backlog of 180 slow frames. Each must get at least a third as many results as the other | `sharing` |
| Any keeper of the site can take a lease over | Both restart. At least one of the running attempts must win | `lease-takeover` |
| Keepers refuse a ledger that has gone backwards, and saving goes on | All nine members get old disks; then two keepers lose power. No result may change, go or be added | `ledger-backwards` |
| Only the winner's output is seen, at both sites; it is lost only with a site, and then listed | Each output names its attempt and input, and has a nonce. In the audit a lost one must read 410 | `4-outputs` |
| A lost output is made again unasked, with its pass's parameters, before the pass is complete | A site's stores are destroyed while the other is dark. The audit reads every replacement at both sites | `4-replaced`, `redone-outputs` |
| Commits go on while a site is dark | Frames sent in a cut of 20 s must get results in it | `4-commits-go-on` |
| The cluster recovers with no operator | After each act, every node must be ready and every frame at both sites within 2 minutes; no node may exit | `recovery`, `no-crash` |
| A location's ledger members rejoin with empty, old or damaged disks; a cold start needs no operator | Each is played under load | `recovery`, `no-crash`, `4-one-result` |
| 5. A refusal has a durable loss record, and every other gap gets one | Power is cut after the refusals, before any site can hear of them | `5-loss-records` |
| 5. Unsaved frames are never reported as saved; a late frame supersedes its loss record | Every catalog is compared with what had been sent by then | `5-no-false-word`, `1-both-sites` |
| A loss record gives the true reason | Each reason is compared with what the sender saw | `5-loss-records` |
| 6. No needless refusal; saving waits for no keeper or ledger; an emptied buffer takes frames at once | A refusal is allowed only with both sites out of reach, and then only after half a buffer of frames or while that buffer's own disk is full | `6-refusals`, `6-answered` |
| A full buffer keeps a frame for its `wait`, and for 4 s while it drains | A buffer is filled in a cut, and is offered more as a slow link drains it | `full-buffer` |
| The statuses of the public interface; passes; deletion; a pass names no command line | Each documented status is provoked, here or by the load, but for those [below](../docs/verification.md#not-tested) | `contract` |
| 401 without a token, 403 outside its scope | Every public request at every node, with no token, false ones, the wrong scope, and a worker's certificate. A token in the address may only read | `tokens` |
| A ticket opens one frame, at one store, for a minute | Each character altered; other frames, paths, stores and methods; a replay after 62 s | `redirects` |
| Each call admits only its roles | Every call with every role, a token, and certificates that are self-signed or signed by a worker | `roles` |
| A worker cannot reach the ledger | Both etcd ports of every member, with every role and the forgeries | `ledger-ports` |
| A worker cannot store a raw frame | Raw frames, packs of results and paths, with every mark, at every store and buffer; rivals to a committed output | `worker-writes`, `unharmed` |
| A worker can report only an attempt that it was leased | It reports another's attempt, a stolen lease, attempts of its own making, and its own MAC for another frame, pass or output; as finished and as failed, at each keeper | `worker-commits` |
| Sizes and idle clients are bounded | Each limit is exceeded; clients stall in the handshake, the headers and a body | `limits` |
| TLS 1.3 only; malformed messages do no harm | Older TLS, plain text and noise at every port; broken HTTP/2, CBOR, JSON and paths | `garbage`, `unharmed` |
| A failed or hung disk is out of service within about 8 s, and its copies are missing | From 10 s into the fault, every frame that a site lists must be readable there. Status must name the disk | `3-readable`, `bad-disks` |
| Those copies are replaced at once, held frames' too, and saving and processing go on | One disk or all of a store, both buffers', ledger members', a keeper's and a worker's. Each demand is made while the disk is still bad. The exception is a frame that is `unknown` and was sent before the buffers' and a store's disks failed together: it is demanded once they are back | `bad-disks` |
| A buffer without its disk relays, and its 201 means two stores | Only the first 10 s excuse a 500. A store is emptied while the other site is dark | `6-answered`, `2-unsaved-survives` |
| Any frame is repaired, whoever has it, to a store with room | A site is owed frames that no buffer has, while six of its eight stores are dead, or five are full | `repair` |
| A frame that is called copied outlives its buffer, and a standby takes the others with no keeper | The readout is cut off, and a buffer is then destroyed | `standby` |
| A moved stream's frames arrive, and a removed stream stays in its run | The old buffer has frames that one site has, and some that neither has | `moved-stream` |
| Machines are added with no restart, and a site that was away gets the map | Two stores and a keeper are added while a site is dark. Each store must be given frames | `cluster-map`, `3-answers` |
| Removing a drained store loses nothing, and any other needs `--give-up` | A draining store and a keeper lose power. Once it is removed, the other site's stores are destroyed. Another store dies and is given up, and a gap must then get its loss record | `cluster-map`, `2-saved-survives` |
| A stream's former buffer must answer for its gaps, and the map outlasts old files and disks | It takes a frame after the move, while cut off, and is then dead for 30 s. Every node restarts with the old file, and one site with old disks too | `cluster-map` |
| An emptied site does not withdraw `saved`, however long the others stay away | It is cut off for 25 s | `2-not-withdrawn` |
| An empty ledger commits nothing, and `recover` brings back every result and pass | All nine members are emptied under load, twice. Then the same with every keeper emptied too | `ledger-restore`, `4-one-result`, `4-listings` |
| A ledger that has lost its majority waits, and is restored from the stores' backups | Two locations lose their ledger disks, and one its keepers, while the third is dark | `ledger-restore`, `4-one-result` |
| A run that is opened late gets its parameters; one that nobody opens waits a third of `deadline` | Each output quotes its parameters. Keepers restart meanwhile | `late-opening` |
| A wrong end is refused or can be corrected, and false losses are withdrawn | It is corrected while a site is dark, which later gets old disks. Frames beyond the end; reopening | `wrong-end` |
| A deletion can be undone, and an old disk does not undo it | A dark site hears of the deletion, and not of its undoing until the grace is over | `deletion` |
| A grace ends by itself, and not early | A deletion is timed | `deletion` |
| Only the ledger's majority deletes | A dark site tries to purge, and to undelete, a run that the others have brought back. Both must get 503 | `majority-deletes` |
| Late frames are kept at both sites, raise an alarm, and keep the grace from ending | Frames are sent under a deleted number, in its grace and after its purge, across a power cut | `late-frames` |
| A disk that is not mounted is not begun, and one that is mounted late is not touched | A store starts without its disk, with `mount_check` and without. The disk's data files must stay as they were. All other acts turn `mount_check` off | `mounts` |
| No refusal is silent | Twenty each of 400, 401, 404 and 409 must be counted, and status must tell of them. A frame that gets 500 must be listed, and be saved or lost as `buffer_failed` | `no-silent-refusal` |
| If every disk is emptied and the name is kept, an old disk that returns later destroys nothing, and is left as it is | It knows one of today's runs as deleted, and another with other bytes | `wiped-cluster` |
| A wipe under a new name keeps out what missed it | One store keeps its disks. It must refuse to start and leave them as they are, while a run's number is used again | `wiped-cluster` |
| A paused or cancelled pass keeps its results and gets no more; its states, counts and statuses | The second pass is paused every 12 s, in every part. Orders are given while a dark site runs attempts | `4-paused`, `pass-control` |
| Every result has a `program_id`, and a pass keeps to one build | A program is edited in mid-pass. Each output quotes its build | `4-one-build`, `one-build` |
| A pass takes the build that most workers offer | One worker has another build, and is alone for the pass's first 8 s | `build-vote` |
| A pass that hangs says `stalled`, and does not block the next run | More frames hang than there are slots | `hung-program` |
| Failures are deferred when most frames fail | 180 frames in a row fail. At most 20 may be committed until the rest are accepted | `held-failures` |
| A stolen key gets no frame without a lease, and no more than `max_slots` | It reads and writes at every store and buffer, and claims 65,536 slots | `worker-writes`, `worker-commits` |
| A revocation takes effect everywhere, and lasts; `redo` makes a worker's results again | A thief keeps asking every keeper and store: through a cut, old disks, hung disks, a power cut and a renewal. It has 5 s. A token is replaced too | `revoked-key`, `revocation` |
| The physicist's token reads, controls its own passes, and cannot control data taking | Each request, at each keeper | `physicist` |
| An identity is slowed to its limit, a flood gets 429 with `Retry-After`, and others are still served | Requests at a keeper, and bytes at a store. Then 400 requests at once | `reader-limits` |
| A run has at most 100 passes, and a GET 400 ranges | Each limit is reached, and exceeded by one | `costly-requests` |
| A grouped or chained task has exactly one result, the same at both sites | The judge works out the tasks of a chain of three passes, and of one over the prompt outputs. Every keeper and follower must have just those, and both sites the winner's output | `task-results` |
| A task gets exactly its inputs, in order | Each output has the sum of every input's bytes. They are compared with what was sent, or with the output that was committed | `task-inputs` |
| A missing input is named and counted, and has failed or was lost. If it turns up, the result is `incomplete`, as are those that read it | Skipped, late and poisoned frames, and a dead buffer's. One that survives may be missing only if it came at least 5 s late | `task-missing` |
| The command that an incomplete result gives makes it again, with all its inputs | A lost frame is sent after a grouped and a chained task have done without it | `incomplete` |
| Only the prompt pass does without a frame that is out of reach, after nearly half of `deadline` | A buffer dies with frames that nobody else has, and returns later. Another pass must wait, and get them | `stranded-inputs` |
| Every task finds its pass's files, with their bytes | Each output has their sums | `task-files` |
| A file can be uploaded while a site is dark, which gets it later | That site then has the only workers | `task-files-dark` |
| `provenance` names an output's files and inputs | One task, whose file is an output of a purged run | `provenance` |
| Both sites have the same bundles, in which every frame is a member or is listed as lost | Every bundle is fetched from each site, unpacked, and compared with its listing, its index and the audit | `bundles` |
| `run restore` brings a run back from all its bundles, and refuses fewer. A file outlives its run | The run is purged first | `run-restore` |
| A result is shown only once it is backed up | Commits go through just after every store is killed. The ledger and all keepers are then emptied, and whatever was shown must come back | `backed-up-first` |
| 404 is never a guess | A dark site is asked for a run, a frame and an output that only the other has. It must answer 503 | `no-false-404` |
| A cut-off site does not answer for the cluster | A run grows and a pass begins where it cannot hear. `results`, `wait`, `export` and `get` must give the other site's answer, and `gaps` and `verify` exit 3. With the other site's keepers dead, each but `verify` is run again, and must exit 3 or 7 | `cut-off-commands` |
| The WebDAV tree is read-only, and a listing is whole or a 503 | Six methods that write, at each keeper. A stream's frames and outputs are listed while a store is down | `webdav` |
| The cluster file's passes begin with the prompt pass | Each keeper that shows the one must show the other, which must get its inputs | `standing-passes` |
| Data taking's passes and their redos need the control scope | A physicist begins, redoes, pauses, cancels and discards the prompt pass and the cluster file's, at each keeper. Both must then finish | `data-taking-passes` |
| A definition that is too heavy gets 413, and nothing begins | Too many groups, wildcards and ranges at each keeper, and too many groups in an opening. A light definition must then work under the same name | `heavy-definitions` |
| A pass that was complete when it was paused or cancelled gets no more results | Its run is reopened and grows, and a site's keepers restart. Another pass must get the new results | `stopped-when-complete` |
| Only an admin discards somebody else's outputs, and only that pass's go | A site is dark meanwhile. Each output must read 410 at every keeper, while the frames and two other passes' outputs stay | `discard` |
| `timeout`, `memory` and `max_output` bind a task, and an output may be empty | A child goes on writing after its program has exited; 200 MB are allocated; outputs have no bytes, all that are allowed, and one more | `program-limits` |
| A task's output, log and files are all of the attempt that was committed | Each names its attempt. Workers are killed and preempted between the two files, while one site's stores lose power. The other's are then destroyed | `output-files` |
| An owner at its quota begins no pass, until it discards one. Others are not held up | Each keeper is asked, and half have just restarted | `quotas` |
| A tag, a range, `--every` and a pattern choose exactly their runs and frames | The commands first ask a cut-off site, which has not heard of one tag | `many-runs` |
| A cluster file with a mistake is refused with exit 2 | An unknown key, a name or a stream used twice, two stores on one machine, and a ledger that one location can outvote | `cluster-file` |
| A site evicts only what its own archive has, and nothing that is pinned. Evicted frames stay saved, and can be recalled | A stand-in archive forgets bundles, or lets them rot. Each frame that a site stops serving is looked for in its archive's bytes. One site's archive must then bring a run back to both | `eviction`, `1-both-sites` |
| A run is deleted only when the archive has every bundle on tape, with `--force` too | At a stand-in archive one bundle is absent, short, of another checksum, only on disk, or rotten under its checksum. A keeper whose file names no archive is asked too | `archive` |
| Nodes log no token or query | Every node gets each token in an address and in a header, in requests that succeed and that fail. Every log is then searched | `discreet-logs` |
| Bad frames at a run's end get their results within `deadline` | The last 18 frames are poisoned, and no operator acts | `bad-last-frames` |
| So does a span that the detector leaves unfinished | It stops after seven frames, with a span of four, and the run stays open. The eighth must then mark the result | `unfinished-span` |
| A pass is not complete while a frame that it did without is neither found nor lost | The run ends while a dead buffer has the only copies. `wait` must exit 3, before and after its return | `unaccounted-inputs` |
| A program's second process gets the whole frame, and one that always dies of SIGTERM fails | One frame of each, among sound ones | `wayward-program` |
| A program cannot read its worker's secrets or environment | It tries each file, also through `/proc`. It must be able to read the cluster file | `sandbox` |
| A pass's only task is `failed` if it kills every worker | Workers are restarted as they die. It has 2 minutes, with a `deadline` of one | `only-task` |
| A cursor resumes only its own listing | It is taken to another pass and another run, which must exit 2 | `foreign-cursor` |
| Half a file is not saved as a frame | `send` is given a file that is open for writing, and then the whole | `open-file` |
| Stores and a keeper can be added | Each site's three stores get four more. The old nodes refuse the new for 20 s, and then restart. An earlier run must be whole, and a new one be processed | `growth` |
| A keeper that meets a value which it cannot read stops, says so, and never skips it | A pass's log gets an entry of a later version, and half of the keepers restart. Frames must be saved, and get no result until it is removed | `unreadable-value` |
| One machine that is no keeper cannot get anybody revoked | A store lists both buffers and a token as revoked, and tells every node. The token must be refused only once a second machine agrees | `false-revocation` |
| The ledger's members can be changed by a restore, with frames saved throughout | Eight of the nine get new names and addresses, and the ninth is then stopped. Every result must stay as it was | `new-members` |

A frame that was never called saved may be lost only if its buffer's disk (and no site had it yet), or a whole site's disks, were destroyed within 5 s of its sending or during the
fault in which it was sent. Every allowance is in [allowances.go](../lab/verification/judge/allowances.go) or beside its check.

The migration needs the last release's disks, so [lab/upgrade](../lab/upgrade) checks it. That test has no load, and Butterfly's authors wrote it.

| Promise | Attack |
|---|---|
| What the last release stored gives the same answers, and no frame is rewritten | The keepers are killed as soon as one has moved a run into the ledger |
| An open run goes on, and a deleted one can be brought back | Both are done after the migration |
| A disk from before the migration undoes nothing | One site's stores get their old disks back, on which those runs are open and deleted |

### That the checks can fail

`eviction` fails if the keeper does not check its archive. `data-taking-passes`, `heavy-definitions` and `stopped-when-complete` each fail with the program of `09b0664`.
Seven checks of `edges` fail with that of `568cb12`, three of them only by waiting in vain on a busy machine. `sandbox` fails if the program is `unconfined`. `growth` holds at `568cb12`; at `d03750a`, which has bug 882, its keepers did not become ready. Each check of `strangers` fails with [a planted bug](verification.md#the-part-strangers).
[judge_test.go](../lab/verification/judge/judge_test.go) and [tasks_test.go](../lab/verification/judge/tasks_test.go) break a sound record in at least one way for each check of the record. The acts and the probes ask their own questions, and
[quiet_test.go](../lab/verification/lab/quiet_test.go) gives wrong answers to the functions that the acts ask them with. The probes of roles, ports, tickets and keys also make the permitted request, to show that a refusal is not
a misunderstanding. Each power cut proves on a file of its own that it dropped an unsynced write. [The journal](verification.md#planted-bugs) says which checks have caught a bug that was planted in the real binary, and which have not been tried so.

## All that is not tested

This is the detail behind [docs/verification.md](../docs/verification.md).

- **Speed and size.** The load is 23 MB/s at most, and links have no delay. The README's figures, the order of a link's use, that a frame crosses a link once, and the ledger's size are not checked. Nor is promise 6 with large frames on a short link, or a second copy that goes from site to site because its buffer has too much in flight.
- **How bytes travel.** That a broken transfer resumes, a long one is not timed out, a hot stream spreads, a slow store is passed over, and two short links share the frames. A sag is played, but only its outcome is judged.
  No act aims at a piece whose connection breaks, or at the credit that stores give themselves when no keeper answers.
- **Waiting for room.** The order in which waiting frames get room is not checked, nor the 2 s for which a full buffer keeps a frame after a site's return.
- **The 15 minutes** are only weakly tested by faults of half a minute. No sound frame loses four workers at every keeper, so the wait that would follow is not tried.
- **Long times.** A scrubber with more than a gigabyte to read. A site that never returns, a new keeper that outwaits `store_grace`, indexes of packs and their shipping to the stores, and certificates' expiry and renewal.
- **More than one location's frames at once.** Also ledgers of one member a location, and damage to a buffer's files or to a running ledger member's: that it answers nothing from a rotten revision, and starts blank.
- **The ledger's table of waits**, but for a dark site, one location's disks and a cold start. That commits go on is judged only while a site is dark, not the readout, and not with members restarting meanwhile.
  Nor where the lead goes, a change in the number of members, a commit that lands after its run was deleted, or a restore that is interrupted, lacks a backup or needs `--accept-loss`.
- **The disk format's recoveries**, but for a kill, a power cut, a full, failed or hung disk and flipped bits: a missing file or log, a rebuild, another version. A hung disk here still serves reads.
- **Some answers.** Of the status, the lists of runs and frames, a story and a result's times and checksums, little more is checked than who may read them. Not provoked: 202 for opening a run without the ledger, 201 for a pass whose answer the ledger lost,
  404 for a pass of a run that stays unheard of, 410 for an output whose loss is recorded while it is being read, the wait of large uploads, and a buffer that forgets a name after two later runs. A keeper's 503 is demanded only of a dark site. The 5 s and 20 s before a loss record are not timed.
- **Wrong clocks** on keepers and buffers, and torn writes: a power cut here drops what is in the cache, and keeps all that reached the device.
- **What cannot be seen from outside**: that extra copies and losing outputs are deleted, and that a store syncs before it answers where no act makes that matter. The audit reads outputs through each site, not from its own disks.
- **That `as_of` is zero** while a site cannot account for a frame, that news of `saved` goes round when a site's stores all die at that moment, and that a buffer writes down what it has seen saved: no act aims at these.
- **Redos** that give the same bytes, fail, or wait for `store_grace`; a tied vote for a build; a deletion that cannot hear a buffer; and the bounds on a worker's uploads and requests.
- **Programs** that a worker lacks, or whose output is as large as `max_frame`. The prompt pass's priority, when a speculative attempt starts, that a failure took three workers and keeps its reason, and that a program's children are killed with it.
- **Tasks** that fail or are too large, a cancelled input, and an input whose output is destroyed. Nor a worker that lies about which inputs it had.
  Nor a program's `slots`, paths on its command line, a file whose stores all die, or that a worker fetches a file once.
- **The bounds on memory**, the room that later passes must leave, and a token's right to read the files that it names. No act makes a loss record read `unreadable`, or sends a request that arrives late with `Butterfly-Version`.
- **A real archive**, S3, a recall from tape, the order of eviction, and that a deletion takes only its bundles' frames. Bundles are fetched only without faults, and none is renamed by a late frame.
- **A node that missed a wipe** and still has the old cluster file.
- **Batch jobs' credentials**, and a job's share of slots and strikes; the sandbox's guard of memory and descriptors, and that a worker without one refuses to start; a permit's lapse, and that readers yield to data taking.
- **OIDC** and WLCG scopes, a ticket after its store restarts, a caller's check of whom it has reached, a client that stops reading, and a node that lies within its role.
- **[Operations](../docs/operations.md)**: a rolling restart or upgrade, adding or removing a buffer, applying a program or a setting, and that deleting a run frees room. Also most of the cluster file's mistakes, a directory's lock and owner, what `init` writes, and [deploy/](../deploy).
- **Most commands** and exit codes, the manifest's columns, the Go, Python and C++ clients, the dashboard, metrics and alerts, the bytes of ranges, real grid tools, `checksum`, `demo`, `bench`, `drill` and `up`.

The released build's own run is in [the last check](the-last-check.md#the-released-build).
