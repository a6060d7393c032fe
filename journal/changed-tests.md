# Tests that were changed, and whether they can still fail

**Problem.** A fault test that fails must not be eased until it passes. One that is wrong may be replaced, by one as strict, and someone else must check that. Two rounds of work had
changed or deleted some hundred tests, checkers and models. This is an independent review of them: those from 58c55f6 to 04ddb46, and all that followed.

**Method.** Each change was read beside what it replaced. Where it was cheap, a bug was planted in the real source. Renamings, and tests that only gained demands, are left out.
"Read" means that no bug was planted.

| Change | As strict? | Can it fail? | What was done |
|---|---|---|---|
| **From 58c55f6 to 04ddb46** | | | |
| The simulation's lossy network | **No.** It held up as many messages as the first model, but broke a connection in 2% of its spells, where 5% of answers had been lost | Read | It is 5% again, and [schedule 21 then failed](#open-schedule-21). The two models still differ: a spell may have several calls, but a break also takes handshakes and transfers |
| CI plays 400 random and 60 restart seeds, for 2,000 and 300 | **No** | Yes: random schedules must now find each planted bug | **Not restored.** The real roles would need about five times the CPU, and CI has no room. Play `-seeds 2000` before a release |
| Restart seed 11723 was not kept | **No** | Its timing differs on the real roles, so it may never meet its bug again. `TestNoLossRestsOnAnOldAnswerOfTheBuffer` does | It is now in `testdata`, and passes |
| The contest with a plain sender, after a frame's wait for room grew from 2 s to 4 | **No.** The text is the same, but only our side waits | Yes; it did | `TestLinksInAnEvenContest` gives both the same wait. It plays 100 schedules, beside the uneven one's 450 |
| The link's unit tests demand a use of 0.95, for 0.98, and no bound on the queue | **No** | Read | `TestTheWindowFindsTheLinkAndKeepsItsQueueShort` has the old figures, 0.98 and five round trips, and passes. `TestLinksDoNotFeedAJam` bounds a jam |
| The independent check excuses stranded frames in `bad-disks` | Looser, and rightly. It is one act, only `unknown` frames from before the fault, and they are demanded once the disks are back | Yes: six cases of its own test | Kept. `bad-disks.yaml` has no change to its faults or expectations |
| `lease-takeover` asks about its frames at once, and may be too busy to judge | Yes. That is only if no lease was left to take over, and the run then does not pass | A planted bug was caught before | Kept |
| `full-buffer` expects 4 s of a draining buffer, for 2 | Stricter: it is the least that a frame must be kept | Read | Kept |
| **Since 04ddb46** | | | |
| `TestLinkUse`: two sites' link use is pooled, where the lower counted | **No:** it can only be higher. No scenario sets a limit on it | Read; it demands exact figures | Kept. Where both sites owe, do not compare the figure with an older one |
| The drill's judge uses a deployed cluster's recorded faults, and joins their parts | Stricter: true times and nodes, for declared ones with slack | **No.** A fault that excused twice as long passed every test of the judge | `TestThePartsOfAFaultAreJoined` catches that |
| The guard's model accepts a wait when most disks are blank | **No,** but the new rule needs it. Nothing bounded the excuse | Yes: a guard that waits for one blank member fails seed 0 | None of the first 100 seeds may use the excuse, and one in each further 100 |
| Five tests of restoring in `resultdb` | Stricter about results. **Two had no successor:** a damaged or foreign file, and a lost pack | Yes: showing a result before its backup is caught | A backup that is cut off or of another version has a test. Writing it found that a backup which ends where it begins used up all memory; no keeper writes one, and it is mended. **A restore no longer looks for lost packs,** and nothing tests that case |
| The two tests of the ledger in `lab/e2e` | Stricter: every field of every result, with a failure that would now succeed | Read | Kept |
| The independent check's four acts that lose the ledger | Stricter about results, but two now repeat the other two | Read | A new act loses only the majority, while a site is dark |
| Its probes | **No.** Three new calls were not probed for their roles: `survey`, `back-up` and `backups` | Read | They are, and hold |
| It accepts the reason `buffer_failed` | **No.** Any frame with an answer other than 2xx could have it | It now has a case that fails | Only after a 500, or no answer |
| It turns `mount_check` off | As before, but the new default went unchecked | | The act `mounts` turns it on |
| `TestVerifyFindsEachKindOfDifference` | **No.** The case of a destroyed output gave `verify` the very words that it then looked for | The old case failed | It is back, and `verify` is mended: it reports a destroyed output with no replacement even if the pass says that it is complete |
| `checkDeleted` and a probe no longer expect 409 for a deleted number | The behaviour is reversed, and its tests demand more | Yes: see `late-frames` below | Kept |
| Three tests of deletion were deleted | **No.** Nothing timed the grace, or stopped it in an outage | A grace that runs without the ledger is now caught. Our first try at the test missed that on a busy machine | `TestAGraceEndsByItselfAndRunsOnlyWithTheLedger`, and the act `deletion`. No test sets a wall clock wrong, but the grace no longer reads one |
| A site that cannot hear the readout may delete an open run | The behaviour has changed. Its successor demands that nothing unseen is lost | Yes: the simulation finds that bug when it is planted | Kept |
| Added waits subtract the program's true time, and not the reported one | Yes. The report now comes from a keeper's clock and includes transfers, so it would have flattered | Read | Kept |
| `TestOutputsLeaveRoomForFrames` offers 20 bytes, for 40 | A store may now refuse more. The limit of 95% is as it was | Read | Kept |
| The simulation turns a lost ledger into an outage while destroyed disks are not yet repaired | Yes. No earlier schedule had both | Read | Kept |
| `TestPausingResumingAndCancelling` accepts the headline `Results are late` | Yes. It now demands the sentence that names the paused pass | Read | Kept |
| The link's unit tests, ported to pipelined connections | Yes. Every limit on use and transit is as it was. A new keeper must now keep the link busy, where it had only to copy a number | Read | Kept |
| The planner's test of taking over a share counts only plain fetches, in an open run | Yes: the share must still be the same, and not zero | Read | Kept |
| `TestACancelledSlurmJobHandsItsLeasesBack` gives its node `slots: 3`, and its program looks for credentials (e6c41949) | Stricter. A job now gets at most `slots`, so the node needs the three that the jobs ask for. Every demand is as it was. It no longer shows that `--slots` beats the cluster file, which is no longer so | Yes: with the program `unconfined`, it finds a credential and both jobs are quarantined | Kept |
| `TestAnUploadedFileServesThroughADarkSiteAndADeadStore` begins its pass before it kills the store (f440fe00) | Stricter about repair, which the old order never needed. **But** no pass then began just after a store with its file had died | Yes: it fails without repair's rule for files | Kept, and the lost case is back as a further step |
| Tests of `min_work`, mixed builds in the status, the list for Rucio, an external etcd and announcements in the ledger | They went with their features | | |
| **With `9c4beb99` and `ea0036c5`, in a later review** | | | |
| The simulated operator accepts a loss if the only doubts are about keepers that never read a ledger | **No:** one refusal that used to fail a schedule no longer does. It hides no wrong answer, since no checker knows of the acceptance, and a second result still fails. The refusal's whole text must match, so any other doubt still stalls it | Read | Kept. A real operator cannot see that a keeper never ran, and must take that on trust |
| `TestNothingIsShownBeforeItIsBackedUp` | Stricter: the excuse for a failed backup is gone | Yes: releasing readers after a failure is caught | Kept |
| `TestASlowFullBackupEnds` lost a wait | Yes: its listing now is that wait | Yes: a time limit on the backup is caught | Kept |
| `TestAFailedIncrementalBackupNeedsNoFullOne` lists after the stores have room, and not before | Yes. It now also makes sure that a backup has failed | Yes: a full backup after a failure is caught | Kept |
| The helper for restores calls `PrepareRestore` | Yes: the keeper does the same | Yes: a keeper that goes on showing is caught | Kept |
| `TestDiskAgreesWithModel`: a mark raises the closing time | Yes. The disk has done that on purpose since `ed077e1f`, and the model was behind | Yes: with 1,000 checks, never raising it is caught at the 226th and lowering it at the 15th | Kept |
| `TestAThousandRunsWithLargeParameters` is the same, but its parameters now deflate | **No.** Nothing made a backup of over 64 MiB any more | Its successor catches a limit of 64 MiB | `TestABackupThatIsLargerThanOtherMessagesOutlastsARestart` gives one to a real store, and reads it after a restart. No keeper makes or restores one of that size in a test |
| **With `747507d1` and `f4a256ed`, in another review** | | | |
| `TestAnOldSitesFramesDoNotPassForTodays` accepted the old end, and no stall (`747507d1`) | **No.** It hid [a wrong answer](run-identity.md#a-mixed-run-must-not-pass-in-silence): `wait` exited 0 with an older run's results | Yes: in its strict form it fails on that code | The system is mended. The test has all its old demands and its new ones, but for frames beyond the old end, which no longer stands |
| Two unit tests of merging an older run's record were deleted with it | **No.** One tested the guess, and went rightly. The other demanded that an old end and an old deletion spare today's run | Read | `TestOnlyAnEndMadeSinceARunWasFoundMixedStands` has the end. **An old deletion does apply,** and `TestAnOldDeletionSparesTodaysRun` demands only that today's frames are kept and served |
| The checker of drops counts a corrupt copy that an old disk brought back (`f4a256ed`) | Looser, and rightly: only for a copy that its store has not yet read. The trace of 127405 shows just that, and the store had asked both witnesses | Yes. A store that drops without the other site's word was caught in 22 of 22 schedules, both kept ones among them | Kept. No planted bug in CI tries this checker |
| It no longer forgets a corrupt output when a rival's is deleted (`f4a256ed`) | Yes. Every other checker counts one sound copy fewer | Read | Kept. But `any-131443.json` passes under the old checker too, at that very commit, so it guards nothing, and we could not trace that seed again |
| **From b64de13 to `498f8426`, in a last review** | | | |
| The step that `795551a7` added for a file's dead store | **Not quite the lost case.** That killed the only copy at the site with the workers, and then began a pass. This kills a copy at the other site, so the workers' own is alive. It shows that a pass can begin, and the step before it that workers outlive their copy, but nothing shows both at once | Read. The old order was played once more, and passes | Kept |
| `TestAnOldSitesFramesDoNotPassForTodays` (`0b7f00f8`), beside its text at b64de13 | Stricter. Every old line is back, with no new wait before the old demands of the end and the stall. It also demands no results before the restore, `STALLED` at both sites, and 11 results | Read | Kept. Promise 4 called for it, and the system changed to meet it |
| The simulation's branches for tasks (`d2a0c887`) | Yes: a pass of single frames takes the same code as before, and no random schedule draws otherwise. But the branch is chosen by what the keeper and the worker say, and not by what was asked for. A group's outputs are judged only in calm | Read | Kept |
| `TestFirstPassWins` reads `Frames`, since `Select` is gone, and the worker's stand-in site has new methods (`50091a89`) | Yes. A pass that loses its frames still fails, and `internal/task` tests the selecting. No demand on the worker changed | Read | Kept |
| The Python follower's test kills its site only once the other has the first eight outputs (`eb70f7e8`) | **No.** The demands are the same, but the kill can no longer strand one of those outputs. The old test was wrong to expect a quick end then, since the documents allow `store_grace` for the redo | Read | Kept, with a gap: **no test has a Python follower wait through a redo.** A short `store_grace` would have kept the case. The act `redone-outputs` checks the cluster's side |
| A forged report has a scope (`f34f294d`) | Yes. Without it keepers could not read the report, so their checks of it were never reached | It failed in 242 cases before | Kept |
| The independent check gains tasks, files and bundles (`9600d388`) | Stricter. Only the listings and reads of the new passes bypass the old checks, no allowance grew, and the new acts come last. The plan is recorded a little later, which changes only a printed rate | Read | Kept |
| `TestCopiesLeaveRoomForRecordsAndForEachOther` lowers its drive's free room after a write (`e5449a8d`) | Yes. The old drive never filled, and promise 6 calls for measuring again | Yes: both forms fail if a copy's room is not subtracted until the next measurement. It is subtracted in two places, and neither form notices the loss of only one | Kept |
| `TestACopyFailsIfItsSourceChangesItsSize` asks `receive` for the error (`4408ea72`) | Yes: the same pieces in the same order, and the copy must have ended with an error | Yes: it fails once sizes are not compared | Kept |
| `slow-disk.yaml` became `journal/many-disks.yaml` on the day that it was written (`74b4729d`) | **No.** CI does not play it there, and it did more than measure: it demands that no frame is refused or left unsaved | Read | Kept. Play it by hand after a change to how disks are chosen |
| `TestARunThatTwoSitesBeganApartIsOneRun` gave way to a test of an emptied site's end (`81c589e0`) | **No.** The new one merges other records. Two that both began early, at different times, are no longer shown to keep the end | The old one was run once more, and passes | Kept |
| `TestRecoveringFromTheStoresAlone` expects other words, and the revocation tests give each node its own machine | Yes | Read | Kept |
| Both checkers of tasks demand the mark `incomplete` of a result that read an incomplete one (`f7500e32`) | Yes. Each still demands the mark exactly when it is due, and the documents now promise it in more cases | Read. The judge's own test has no case for an inherited mark | Kept |
| `TestFilesCannotFillTheStores` is refused as a physicist, and no longer as an admin (`498f8426`) | The behaviour has changed, on purpose and in the documents: the share no longer binds an admin or a prompt pass. Every refusal is still demanded of a physicist | Read | Kept |

## Open: schedule 21

With the lossy network at 5%, all 90 lossy schedules among the first 400 passed on the earlier link. With pipelined connections and the new window, schedule 21 breaks promise 6, and so does its saved form. The other 89 pass.
A buffer is full after a cut of 29 s, the links are 1.2, and the network turns lossy as it drains. Frames are refused 10 to 20 s after the sites came back. We played its faults with 20 other seeds.

| | Failed, of 20 |
|---|---|
| Connections break in 2% of their spells | 1 |
| In 5% | 6 |
| In 5%, and a store waits 1.5 s for credit and never passes a keeper over | 9 |

So the fault is there under either model. In the trace, the links carry pinned frames and repair, which free no room, while first copies wait. Our guess was that stores give themselves credit when a keeper is slow, and so lose the common order.
The last row speaks against that, and holding backfill back on a store's own credit mended neither form of the schedule. Neither change was kept, and the test was left as it is.

A later change bore the guess out after all: a store now passes a keeper over [only until it answers](link-at-true-size.md). With it the saved schedule passes at 5%, and 1 of the same 20 seeds fails. So the fault is rarer, and not gone.

## What the independent check gained

It had no act for most of what was promised since 04ddb46, so it has two new parts, `mistakes` and `disasters`. Its judge also demands a replacement for every lost output, and no longer
lets a keeper lag 3 s behind its peer, unless both a keeper and a store were struck. It used to judge whichever parts it found, and now demands all of them, from one program.

Only the new parts and the probes were played, at load averages of up to 917. The first run found one fault. While an alarm had the headline, `butterfly status` quoted a buffer's answer, but
never said that frames were turned away. Now it does. The act had looked for that headline. It now looks for the words, and for an answer that the load never gets.

Eight bugs were then planted in one binary.

| Bug | Caught by |
|---|---|
| A keeper does not ask its peers what they show | `2-not-withdrawn`, three times, within 13 ms. The old allowance would have excused each |
| A redo lacks its pass's parameters | `redone-outputs` |
| The first worker chooses the build | `build-vote` |
| A grace is a quarter too short, and ends despite late frames | `deletion`, `late-frames` |
| A dark site answers a purge with 200 | `majority-deletes` |
| `mount_check` does nothing | `mounts` |
| A 400 is not counted | **Missed at first:** the act waited, and the load's own conflicts made up the count. It now reads the count after a second, and `no-silent-refusal` catches it |
| A ledger starts with most of its disks blank | **Missed at first:** the cut lasted 0.7 s, and the dark site lost no commit, we think because TCP sent them again. The cut is now 8 s longer, and `ledger-restore` catches it |

`TestARunThatTwoSitesBeganApartIsOneRun` was later put back unchanged, beside the test that had replaced it.

**`TestOnlyAPositiveAnswerCounts`, bug 109.** Its case "on disk and tape" demanded that a file on disk pass on its remembered checksum, with no bytes to read. `TestWhatIsOnDiskIsReadBack` now has that answer, with sound and with rotten bytes. The case's other point, a path in another form, stays.
An independent review read this change, and found it as strict. The other tests that were touched for bugs 108, 113, 114, 201, 215, 219, 701 and 704 only follow new signatures, or gain demands.
In the guard's model a current member with no leader now goes on surveying, as a real one does, which changes no demand.

## The simulated operator cancels no stuck pass (bugs 501 and 602)

`cureFor` in lab/sim cancelled a pass that had no success and stayed stalled after `accept-failures`, which hid bug 501. It no longer does, so the simulation demands that such a pass ends. This is stricter.
Bugs 106 and 216: the `world` of internal/keeper/health/health_test.go fills in two new parts of a sample, `Runs` and `Debt`. No test there demands anything else than before.
A second reader found them as strict. The fixture now works out the debt that the monitor used to, and the catalog's own tests have that rule. The stand-in of lab/load only follows the message `digests`.

Bug 110: the first `send` of lab/e2e/commands_test.go, whose pipe ends with a frame of one byte, now gives `--short-last`, and demands the same. `TestOnlyWholeFilesAreFollowed` and
`TestAFileIsNotSentUnderAGuessedNumber` now rename their files into place, and demand the same. They wrote them under their own names, and such a file is no longer sent.
A second reader found that all three demand what they did.

Bug 103: `TestACopyIsReadWithItsOriginOrWithout`, which came with that fix, demanded seven items of a copy with an origin. That was the fault, so it now demands six, and the same round trip.
A second reader found these three as strict as before. The refusal without the flag, and the file that is written in place, each have a test of their own.

## A worker that lacks the program may yet vote (bug 214)

The row "the only one with the program" of `TestWhenAVoteIsFirm` demanded that one worker of eight chooses the build at once, which is the bug. It now demands that this vote is not firm. A new row has two such workers, whose vote is firm after 5 s. The table has lost its column of workers without the program, which count like absent ones.
Second reader: stricter for the lone worker, and the other rows demand what they did. Workers without the program no longer count quite like absent ones, so the new row is renamed for the absent ones that it has; a story now covers the others.
The simulated operator's `cureFor`, which no longer cancels (bugs 501 and 602), is stricter too: the pass must now end by itself.

## Bug 207

- lab/e2e/send_test.go demanded that `export` exits 0 with a warning while the ledger is down. It now demands exit 3, and that the old manifest is unchanged.
- python/tests/test_faults.py, `test_a_keeper_without_the_ledger_says_that_it_may_lack_passes`, demanded a warning from two listings. Its replacement,
  `test_no_listing_of_results_passes_for_whole_without_the_ledger`, demands an error from those two and five more, and that frames are still listed.
- `TestAGraceEndsByItselfAndRunsOnlyWithTheLedger` reads the grace with `RunWithoutPasses` while the ledger is down, since `Run` now fails then. It demands the same.

A second reader found the first two stricter, and the third as strict. Nothing now demands a manifest without the ledger: that is the fix's cost.

## Bug 208

- The made-up site of internal/audit's tests called its frame saved, and listed none. It now lists that frame. No test's demand has changed. A second reader agrees.

## Bug 705

- `TestKeepersThatCannotReachEachOtherDifferByThreeSecondsAtMost` allowed a keeper to be three seconds behind. As `TestKeepersThatCannotReachEachOtherWithdrawNothing` it has the same faults and seed, and allows nothing. A second reader found it stricter.

**Bug 112.** The independent check's `6-refusals` excused every refusal by a buffer whose own disk was full. It now excuses one only while both sites are out of reach,
which is stricter. Its own test has a new case for that. A second reader agrees: every refusal that failed the check before still does. The edits to the tests of
internal/disk and of custody for bugs 101, 111 and 112 change only names and arguments.

## A failure or a replacement that lacks an input (bug 205)

The judges of the simulation (`lacksASurvivor`) and of the independent check (`taskMissing`) demanded that a result is *not* incomplete if all that is wrong is a failed input which itself
lacked a frame that survives. They now demand that it is. The simulation's also goes by the replacement that an attempt was really given, and demands `incomplete` of a result whose replacement lacks a survivor.
The sample results in codec_test.go have a scope with the two new fields. `TestDestroyedOutputsAreMadeAgainUnasked` also demands that `get` fetches replacements (bug 209).

*Second reading: as strict.* Both judges still demand the mark exactly when it is due, and PASS5 calls for the new cases. The simulation's still refuses an input that was never committed, and goes by what attempts
were given. It takes `replaced_in` from the keeper, but demands that output at both sites. It caught a keeper that was changed to pass no mark down a chain. The independent check's change has no effect yet: it learns a task's inputs from its output, and a failed task has none.
So it would still object to such a mark, and no act has that case. Its own test had no case for an inherited mark, and now has one. `test_a_task_with_inputs_and_files` gained a demand, for the warning of lost frames.

**`test_a_task_with_inputs_and_files`, bug 209.** A pass with groups now counts its lost frames, so its listing gives the warning that a plain pass's does. The test demands that warning as well as the old one.

## The independent check's probes, after bug 102

The fix renamed the call `digest` to `digests`, and the probes `roles` and `garbage` still asked for the old name, which got 404. They now make the same demands of `digests`.
**The judges, bug 605.** Both are stricter. The simulation's `excused` forgave a late result near any serious fault, and now forgives only the time for which faults lasted. The drill's `intake` counted nothing for
stores with slow disks, and now counts what they can write. The story of the disk's crash tests has three more steps, with large notes (bug 306).
*Second reader:* the drill's judge and the crash story are stricter. `excused` was weaker in one case: after several slight faults, it let a result come up to 5.5 s later than a deadline after the last. That limit is restored.

## A second reading of the reviewers' own changes

| Change | As strict? | Can it fail? |
|---|---|---|
| `TestACopyIsReadWithItsOriginOrWithout` demands six items, for seven | Yes. The seventh was the fault, and the round trip is demanded as before. A new test reads the copy as an older build does | Yes: a reader that drops the origin is caught |
| `TestOnlyTodaysFramesAreCarriedOver` shares its helpers, and writes through `Host.Create` | Yes: the same six stories and demands. A real buffer now writes that way too | Yes: a buffer that ignores its last life's note is caught |
| The probes ask for `digests` | Yes: the same machines and the same roles. The call `saved` is probed as well | Read |
| The first planted bug is two edits, for one | Yes. Each text is in the file once, and together they plant the same bug: the store answers before its commit. Its faults and its promise are unchanged | Read. `TestPlantedBugsStillFit` shows that both edits apply |
| The independent check's `6-refusals` and `task-missing` | The first is stricter. The second still demands the mark exactly when it is due. Each has a new case that must be caught | Their own tests pass |
| Its new acts, and the part `users` | They only add. No older act, setting or allowance has changed | Read |
| `TestLongQueueIsNoHang`, `TestLagRisesWithAStallAndIsForgotten` and `FuzzReadAnswer` | Yes: they follow new signatures. The first has a probe waiting at every tick, which is the harder case | Read |
| `TestWhenAVoteIsFirm` renames a row, and the dispatcher's test world says which workers are present | Yes. No figure has changed, and a real keeper counts them too | Read |
| `TestAKeeperWithAnOldFileKnowsOfTheArchive`, `TestNoCommandTakesAKeeperThatIsBehindForTheCluster` and the simulation's `ListsFrom` | They only gain demands | Read |

**`TestAKeeperWithAnOldFileKnowsOfTheArchive`, bug 108.** Its last step let the keeper that had named its archive last go on to check it. That keeper must now refuse too, and the old demand follows once the files agree.

*Second reading: stricter.* No step was removed, and the last demand has the same command, status and words. It now comes after Corbel's keepers restart, since the new step demands the opposite before that.
That new step cannot be met by the older refusal, "is not safe in the archive". With the mend taken out the test fails there, and with it the test passes. It does not try a purge after a change of archive, which is [still open](bugs/bug-108-old-keeper-purges-unarchived-run.md).

**The auditor's tests, bugs 805 and 806.** `TestASettledRunIsInDoubtWhileItWaitsForReview` is no longer expected to fail. Three other tests follow the new signatures of `Doubts` and `BeginAndSettleRuns`, with the same demands.

**Bugs 110, 203, 207, 209, 214 and 803.** Their second reading follows the list.

- `TestTheEndOfAPipeIsAFrameOnlyOnTheUsersWord` demanded that a short pipe without a frame size be a frame, which was the bug. Two such rows now have `--short-last`, and the third had become a copy of another. The commands in lab/e2e that piped one short frame got that flag, and demand what they did.
- `TestEveryReaderAsksWhetherAPassIsWhole` demands exit 3 of `export`, where it demanded 0, and Python's test of an incomplete result a warning of `manifest`.
- `TestSoundResidentProgramsNeverFailAndEndCleanly` no longer demands that a process which names no attempt be kept, since the one with `select` is not. `TestAPlainProgramThatNamesNoAttemptStaysResident` demands it of a plain one.
- The observers of the simulation, the drill and the independent check send `Butterfly-Accept-Doubt`, so that they go on judging a cut-off site's listings. The independent check's program names its attempts, so that it stays resident.
- The scripts of bugs 110, 207, 209 and 803 show what is left of them.

*Second reading.* No limit, timing, workload or seed was eased.

| Change | As strict? |
|---|---|
| The pipes' rows and `--short-last` | Yes. The old demand was the bug, `TestAPipeIsNoFrameUnasked` demands its opposite, and every command keeps its status and words |
| `export`, `file get` and `manifest` | Stricter. The manifest's row is still demanded |
| `TestSoundResidentProgramsNeverFailAndEndCleanly` | **It was weaker.** Only the program with `select` had to be let off, but the check of a clean end could pass with no process for Python, sh, C and C++ too. On Linux those must be kept again, within 20 further frames |
| The observers' header | Yes: they get the answers that they got before. `TestNoCommandTakesAKeeperThatIsBehindForTheCluster` covers requests without it |
| The independent check's program | Yes, for what it judges. It no longer exercises answers without a name, which the worker's own tests do |
| `TestOutputsAtASilentSiteAreMadeAgainWithoutIt`, `TestAPassIsNoSounderThanItsFiles` and `TestParametersThatMayNotBeHonouredAreNoSuccess` | They only gain demands |
| `TestACostlyDefinitionOnRecordCanBeCancelledAndDeleted` (bug 402), minutes after it was written | Yes. Its set-up is now retried, with the same definitions. `run start` may be repeated until it is refused, with the same status and words; no document promises that a keeper hears at once of a record written to the stores |

**`TestOutputsLeaveRoomForFrames`, bug 406.** It follows a new signature: `outputFits` is now told the reserve, and is given the 5% that it had built in. No figure has changed.
## What was left of the overload

- **`TestADeadStoresQuickestConnectionIsForgotten`, bug 808,** and **`TestFewStreamsOnBusyDisks`, bug 301,** were expected to fail, and must now pass. Their set-ups are unchanged.

**Bugs 812 and 817.** `TestAFileIsNotSentUnderAGuessedNumber` gains rows. The recursive copies of the grid tools' and the archive's tests gain `--abort-on-failure`, so a file that fails now fails them.

**Second reading of the tests that the mends of bugs 401, 405 and 406 changed.** The only existing one is `TestOutputsLeaveRoomForFrames`. It is as strict as before: `cluster.FrameReserve` is the 0.05 that was built in, and its sizes and bounds are the same.
The three scripts that left `lab/known` hold when they are played again.

**Second reading of the tests that changed with bugs 102 to 217, 805, 806, 812 and 817: none is weaker,** and no limit, timing, workload or seed was eased. They were read, and not run against the old code.
`TestASettledRunIsInDoubtWhileItWaitsForReview` now fails where it skipped. The catalog's scene says that every run is compared, so its tests demand what they did, and the new condition has a test of its own.
`Doubts` is asked about the only run that its tests have. `--abort-on-failure` can only make a copy fail sooner. The mends of bugs 102, 105, 108, 112, 114, 115, 215 and 217 only added tests.

**Bugs 105 and 854.** Four calls of `FinishDeletion` in the disk's tests follow its new signature, and name every copy, as was implied before.
The independent check accepts `unreadable` as the form of a loss's reason, as docs/promises.md does. It still accepts it as the true reason of no frame.
**`TestSoundResidentProgramsNeverFailAndEndCleanly`, second reading of its repair.** The repair only adds a demand, and no frame, pause or program has changed. On Linux the four plain programs must again leave a process, which must end cleanly.
It is still milder than before bug 203's mend in two ways that the mend calls for: the process may be kept after a later frame than the fourth, and the program with `select` need not be kept. It passed ten times of ten on a very busy machine.

**`TestARefusalBeyondTheEndIsShownAsALoss`, bug 857,** gains one demand, of the status.
## Changes in the wrong order

- **`TestTheRunBeforeIsTheLedgersOrNone`, bug 843.** The case "a run was deleted" demanded the older run, which was the bug. It now demands 409, and four cases with deleted runs are new.

## A second reading of the changes for bugs 301, 304, 605, 808 and 847

By a tester who wrote none of them. No workload or seed number was eased. One limit was, in a new test that is expected to fail.

| Change | As strict as before? |
|---|---|
| `TestADeadStoresQuickestConnectionIsForgotten` | Stricter. The set-up is the same, and the outcome that was skipped now fails |
| `TestFewStreamsOnBusyDisks` | Stricter. It has the same seed and disks, any broken promise now fails it, and it no longer needs `-full` |
| `TestFullBuffersAtTheEdge` | Yes. Only its comment has changed |
| `TestAFullBufferOnBusyDisks`, changed after it failed at 20.5 s | No. A refusal later than 20 s used to fail it, and none does now. That guard was as new as the test, which is expected to fail, so nothing older was given up |
| `TestSlowDisks`, which is new | It skips a seed whose first violation is a refusal within twenty seconds of an outage's end. So it cannot show a new fault of that kind, nor what such a seed would have broken afterwards |
| `scripts/drills` | Yes. With stand-ins for the programs, both new drills were played once, with and without `JOBS`, and a failure of either failed the script. One drill more may now run at once |
| The simulation's timers (bug 847) | Its checks are the same, but every seed has another timing. Nobody has shown that the saved schedules of `TestOldBugs` would still fail without their mends. A ticker now keeps its rank for a whole play, so one seed tries fewer orders |
## Keepers that are apart

- **`TestEveryShareHasAKeeperForEachMachineThatAnyReaches`, bug 831.** It follows a new signature: `shares` is also told all of the site's keepers. Its cases and demands are unchanged.
- **The workers' tests, bug 832.** Their stand-in for a site has the new method `MissedStores`, which returns 0.

## A second reading of the changes for bugs 830 to 832 and 853 to 857

By a tester who wrote none of them. No limit, timing, workload or seed was eased. The mends of bugs 830, 853, 855 and 856 only added tests.

| Change | As strict as before? |
|---|---|
| `TestEveryShareHasAKeeperForEachMachineThatAnyReaches` | Yes. It has the same cases and demands, for six shares where there were up to three |
| The workers' stand-in for a site | Yes. With no store missed, a worker chooses its keeper as it did |
| Four calls of `FinishDeletion` | Yes. They name every copy, which is what the old call did |
| The independent check's list of reasons | The check of a record's form accepts one more word, `unreadable`, which the documents allow |
| `TestARefusalBeyondTheEndIsShownAsALoss` | Stricter, by one demand |
## A second reading of the changes for bugs 819 and 843

By a tester who wrote neither. No limit, timing, workload or seed was eased. The mends of bugs 810, 813, 814, 820, 823, 825, 835, 837, 839, 840, 842 and 851 only added tests.

| Change | As strict as before? |
|---|---|
| `TestTheRunBeforeIsTheLedgersOrNone` | Yes. The one case that changed has the same runs, and demands 409 where it demanded the bug. Three of the four new cases forbid a needless refusal |
| The simulation's `readSaved` | Yes. Its request and its check for 404 moved into `checkNotDenied` unchanged, but for the words of the failure. The two new checks are off in every older set-up |
**`TestAFullBufferOnBusyDisks`, bug 301.** This test is expected to fail, and it failed in a way that its mark did not expect: with a refusal after 20.5 s, where the mark allowed 20. The mark was wrong about the open bug,
which gave 22.5 s under another seed in the build for which the mark was written. Any late refusal is now the expected failure, as in `TestFullBuffersAtTheEdge`. The story, the seeds and the demand of 8 s are unchanged, and any other broken promise still fails it.
What is given up is the guard at 20 s in this one story. `TestSlowDisks` keeps it.

**`TestPausingResumingAndCancelling`.** It failed once on a busy machine. Its program holds frames from 15 on, so six seconds later the pass is rightly called stalled, and the test's wait for `running` had to win a race with that.
The same wait now comes before those frames are sent. The frames, the program and every demand are unchanged.

**`TestAFrameThatWasSavedIsProcessedAfterMaxFrameIsLowered`, bug 828.** This new test was wrong, and could not pass: its program copied the frame, so the output broke the lowered limit. The program now counts the bytes.

## A second reading of the last changes

By a reader who wrote none of them. It covers each change to an existing test since `568cb12` that has no second reading above. All were read, and none was run. No limit, workload or seed was eased. One wait was moved.

| Change | As strict as before? |
|---|---|
| `TestPausingResumingAndCancelling`, as of `3640b17` | **Not quite.** The old wait was wrong: it raced with a stall that `TestAProgramThatHangsBlocksNoLaterRun` demands. The 60 frames, the program and all that is demanded of a pause, a resumption and a cancellation are the same. But `running` used to be demanded after the run's end, and beside a pass that has no program. It is now demanded before both, so a stall for a false reason there would go unseen. A second wait in the old place, which accepts only `running` or the stall that says `hangs`, would close that gap |
| `TestAFrameThatWasSavedIsProcessedAfterMaxFrameIsLowered` | Yes. The frames are still twice the lowered limit, and the pass must still complete. Without the mend the worker refuses such a frame before any program starts, so the new program hides nothing. The old form failed with the mend too, so its failure without it proved nothing. Neither form looks at the outputs |
| New tests in old files | They only add. The new program in `withCalibrations` is used by no older test |
| The independent check's four new acts for users, and its probes of four more calls (`1640dfd`) | Stricter. `expect` makes the same request and demand through `expectOf`, and only its message is shorter. Four older acts now come after the new ones, and are unchanged |
| The scripts of bugs 110, 209, 215 and 803 in `lab/known` | Each is expected to fail, and now shows the narrower case that is still open. What each gave up is now demanded by a test that must pass: `TestAPipeIsNoFrameUnasked`, `TestEveryReaderAsksWhetherAPassIsWhole`, `TestOpeningARunThatHadSettledUnopenedShowsThatItsNumberWasUsedAgain` and `TestAPassIsNoSounderThanItsFiles`. That of bug 215 is a unit test, where the script had a cluster |
| The scripts that left `lab/known` | They were expected to fail, so they demanded nothing of the system. The entry of each of their bugs names tests, and all of those exist |

No existing scenario or saved schedule was changed. The one demand that `TestARefusalBeyondTheEndIsShownAsALoss` gained has [its second reading](#a-second-reading-of-the-changes-for-bugs-830-to-832-and-853-to-857) above.

The demand that this reading missed in `TestPausingResumingAndCancelling` is back, in the reader's own words: after the run's end the pass must be running, or stalled only because its program hangs.

**The drills' record of `as_of`.** Ten drills failed in a row, each because a keeper seemed to claim to be current 12 to 20 s ahead of what it knew. The machine had been frozen several times, and its wall clock stepped forward by just those amounts:
the logs of separate clusters all have the same gaps. The record follows the monotonic clock, but took `as_of` from the wall clock unchanged. It now converts it by its age, with `history.FromWall`. While the clock does not step, the two are the same.
No limit, scenario or seed has changed. The conversion has no test of its own, since a test cannot step the machine's clock.

*Second reading: as strict as before, to within microseconds.* A pause between the two readings of the clock can make one answer seem older, against 2 s of slack.

## Bugs 603, 604, 606 and 607

- A simulated schedule in which the operator accepts the loss of a keeper that never ran used to pass. It is now an expected failure (bug 865), after all its other demands. `TestALedgerThatIsLostBeforeItsFirstResultIsNotBegunAgain` is one. No schedule plays otherwise.
- `BenchmarkYear` of lab/load writes today's formats, and its stand-ins answer two more calls. It demands the same.
- The tests for bugs 604 and 606 are new, and no older one gave way to them.

**The simulation's excuse for a late result, bug 605.** It is now the lesser of the old excuse and the time for which a majority, workers or a reachable copy were truly lacking. So it can only be stricter.

**A ledger that is lost while disks are damaged, bug 603.** The simulation played it as an outage, and now plays it as it was drawn. A restore that is then refused for want of backups is an expected failure (bug 867). Any other broken promise fails the test.

**`TestAThousandRunsWithLargeParameters`, bug 604.** Its parameters are as long as before, but random, so they no longer deflate to nothing. It demands the same.

**The numbers of seeds, bug 601.** CI plays 2,000 random and 300 restart seeds again. The first 400 and 60 are as they were. Seeds 1615 and 1679, which it did not play, are expected to fail with bug 304.

## Bug 706: senders check revocations

| Test | Change |
|---|---|
| `TestAnyRoleCanBeRevokedAndComeBack` | It demanded that `send` to a revoked buffer exits 0, which is the bug. It now demands exit 1 with the reason, and still that those frames are saved and processed after the renewal |
| `TestAFalseRevocationIsCured` | Its `send` to the falsely revoked buffer may exit 0, or 1 with that reason, since the keepers may not have heard yet. Those frames must still be saved and processed |
| `serve` in client/client_test.go | The stand-in keepers answer `GET /v1/revoked` themselves, so that the tests' handlers see the same requests as before |
| `lab/known/frames/revoked_buffer_acknowledges.py` | It is expected to fail, and now shows the narrower case in which no keeper answers |

**The simulation's check of a task's inputs (bug 506).** `misrepresents` demanded that a task be told of exactly its inputs up to the run's end. A prompt task may now begin before the end is known, so it may also be told of frames beyond it.
The check allows those only as `unknown`, and demands that the result count them. `checkInputs` still demands that they were waited for.

**`TestARunOpenedAtBothSitesOfANewCluster` (bug 846)** was expected to fail, and must now pass, with the same schedule. It plays 12 seeds where it searched up to 30; the first that failed was 4. A new test that is expected to fail has the case that is left.

## Failures are deferred for half of the deadline (bug 504)

`TestFailuresAreDeferredWhenMostNewFramesFail` in internal/keeper/dispatch and `TestFailuresAreDeferredWhenTheProgramFailsOnAllNewFrames` in lab/e2e demanded that frames stay without a result beyond deadlines of 60 s and 24 s.
That is bug 504 itself. Both now run with the true deadline of 15 minutes, and keep their workloads and every assertion. `TestBadFramesAtARunsEndGetTheirResultsInTime` demands both halves of the new rule: no failure early, and every result in time.

The script of bug 503 in lab/known now kills its worker after 12 s, not 4 s, since it shows only what is left of that bug. The test program of internal/worker knows one more word, `signal`.

## A cursor names its listing (bug 872)

`TestACursorHoldsOnlyForTheEndsThatListTheSame` passes `parseCursor` its new argument. Its cases and assertions are the same.

## A second reading of the changes for bugs 502 to 513, 601 to 607, 706, 846 and 861 to 863

By a reviewer who wrote none of them, and who read every change to an existing test, checker or script from `609c8b3` to `d03750a`.

| Change | As strict as before? |
|---|---|
| The expected failure for bug 867 | **No, and restored.** It ended the play, so nothing was judged in calm, where such a schedule used to be judged to its end. It also applied if only a buffer had been damaged. Now a store must have been, and the schedule must also pass as it used to be played. A build that refuses every restore fails `TestALostLedgerComesBackFromTheStores`, which damages no store |
| `TestALedgerThatIsLostJustAfterASitesStores` | It was marked as expected to fail, and passed. It must now pass, and a new story in which the keeper restarts shows bug 867 |
| The expected failures of seeds 1615 and 1679 | They were not played before, but the mark took a refusal however late, and ended the play. They are now played to their end, with twenty seconds for refusals. Neither fails at present |
| The expected failure for bug 865 | Stricter. It is declared after all other demands, and a test that has failed stays failed |
| The excuse for a late result (lab/sim/excuses.go) | Stricter. It is the lesser of the old excuse and a new one, and nothing that a node says goes into either |
| `misrepresents` allows `unknown` inputs beyond a run's end | Rightly milder, since the old rule demanded bug 506. `checkInputs` still forbids them in a later pass, and before a third of the deadline. It does not check that the task began before the end was known |
| The two tests of deferred failures have a deadline of 15 minutes | Rightly replaced, since they demanded bug 504. Their workloads and assertions are the same, and new tests demand both halves of the new rule |
| `TestAnyRoleCanBeRevokedAndComeBack` and `TestAFalseRevocationIsCured` | The first demanded bug 706. The second allows one more outcome, which is the mend's own. Both still demand every frame and output |
| `TestARunOpenedAtBothSitesOfANewCluster`, `TestAThousandRunsWithLargeParameters`, the numbers of seeds, and the probe's list of calls | Stricter |
| The guard's world lets every member found a ledger | Stricter. The first member's draws are the same |
| `serve` in package client, the stand-ins of lab/load and lab/resultstest, and the test program of internal/worker | Yes. They answer more, and no demand has changed |
| The scripts of bugs 503 and 706 show narrower cases, and those of mended bugs are gone | Yes. They fail nothing, and tests that must pass have the mended cases |

**`TestAFullBufferOnBusyDisks`** has a guard again. The old one of twenty seconds looked only at the first late refusal, and no limit on their time is true: [they last until the detector stops](bugs/bug-301-overload-outlasts-its-outage.md).
The story is now played to its end. Every other promise must hold, and at most 25 of its 60 frames may be refused. Forty seeds refused from 10 to 20.

**Three races in tests** were found by reading, after each test had failed once on a busy machine. Those failures' logs are lost, so these are likely causes and no more. No demand or limit has changed.

- `TestOneStoreCannotPoisonTheList` gave the keeper 100 ms to tell a third store, which is the starting worker's only second witness. It now waits until that store has heard.
- `TestUp` took a killed node for gone once it showed as a zombie, while its other threads could still hold its lock and its port. It now waits for them.
- Python's `Cluster.pause` returned before the process had stopped, so the keeper of `test_a_keeper_that_hangs_is_given_up` could still answer. It now waits for every thread.

**`TestBufferAnswersWhileItsDiskHangs` can still fail on a machine that is short of CPU,** and is unchanged. A buffer takes 7 s to give up its disk and then has 10 s to relay, but the test's client leaves after 12 s and may not repeat itself.
Of 67 such sends beside 200 to 350 runnable threads, 64 were answered, nearly all within 8.6 s. In the two failures that were traced, the buffer had given up its disk and was serving the frame to a store. A sender with its usual patience sends the frame again.
The buffer has since been made to [say that it is working](bugs/bug-897-a-silent-relay.md) while it relays, so that the client stays.

The later change to `noteLacks`, that a frame on its way to its buffer lacks nothing, can only shorten an excuse.

**The act of lab/verification that kills a sound frame's worker six times** (`hound`, of the check `preemption`) raced with the frame. An attempt took 4 s, and on a busy machine it could finish before the act had noticed it.
The act then waited for a further attempt that nobody owed, and twice [got no verdict](verification.md#the-runs-from-09b0664-to-33641c2). The program still takes 4 s, but now also waits for a file that the act removes after the sixth kill.
So all six deaths are sure to fall under the frame. If two attempts are new at once, the second is left for the next kill, where it used to be passed over. The number of kills, the limits and the demand for an `ok` result are the same.

A second reader found the new `hound` as strict: it demands the same six deaths and the same result. The function `allowing` in internal/worker now gives its cluster a `deadline`, which bug 875's mend reads. No assertion changed.

## Two tests of the simulation, after its draws had moved

- `TestChains` found that too little had happened: since the mends of bugs 506 and 508, none of its twelve schedules has an incomplete result. It now plays sixty, the same twelve among them, with every demand as it was. They have 153 such results.
- `TestOldBugs/random-5505.json` **fails, and is now an expected failure of [bug 304](bugs/bug-304-a-full-buffer-drains-late.md).** That is an easing, and no mend. Its schedule and seed are unchanged, its refusals must end within 20 s, and every other promise must hold.

A second reader found `TestChains` as strict on every promise, with a guard against an idle test that is easier to meet, and confirmed that the second change is an easing and that the schedule keeps every other promise.

`TestSlowDisks/seed/12` **is now an expected failure of [bug 301](bugs/bug-301-overload-outlasts-its-outage.md),** since the half of its mend that cured it was undone. That is an easing too, whose second reading follows. The schedule is unchanged, and must keep every other promise.

## A second reading of two easings, and of the tests of deferred failures

By a reader who wrote none of them. Both schedules were played to their end, as they are and with 100 frames.

| Change | As strict as before? | What else can it hide? |
|---|---|---|
| `TestSlowDisks/seed/12` is an expected failure | **No.** The test was right, and the system fails it. It refuses one frame of 49, at 39 s, and keeps every other promise | **Any number of needless refusals, from any cause, in this one seed.** Its allowance is an hour, and nothing counts them. It hides nothing else: the allowance is read by one check, and a first violation of another kind fails the test. With 100 frames it refuses 8, the last at 95 s, so it is the form of bug 301 that does not end by itself |
| `TestOldBugs/random-5505.json` is an expected failure | **No.** The test was right, and the system fails it. It refuses one frame of 102, and keeps every other promise | **Its limit of 20 s guards nothing after the outage,** since the story's last frame comes 19.02 s after a site is back, and is the one refused. The schedule was kept for [a needless refusal](simulation.md), so it no longer guards against its old bug. With 100 frames it still refuses only that one, which fits bug 304 |
| The two tests of deferred failures have a deadline of 15 minutes (bug 504) | **No, and rightly.** Only the deadline changed. They no longer demand that a failure is held back beyond it, which was bug 504. What that gives up is open as bug 887 | Nothing that was found. Without any deferral, all six cases of the dispatcher's test fail. With an endless one they pass, and `TestBadFramesAtARunsEndGetTheirResultsInTime` fails. The test in lab/e2e was only read |

Since that reading, each of the two schedules may refuse only one frame in all. They remain expected failures.

The simulation's fault `estrange` can now have two circles, for the test of bug 832. Every older schedule uses the first, and plays as it did.

`TestAFileThatIsOpenForWritingIsNoFrame` allowed the full frames of an open file on standard input. Since [bug 907](bugs/bug-907-the-zeros-of-a-sized-file.md) it allows none, which is stricter.

## A restore's doubts, bugs 810 and 908

- `TestARestoreThatMeetsALostPackForgetsNoResult` expected a restore to succeed in silence without a pack. It now demands a refusal that names the pack, and makes all its earlier demands after `--accept-loss`.
- The script of bug 810 has two stores down where it had one, since that case is mended and has its own test. It is still expected to fail.

`TestARestoreRefusesAnIncompleteFileOfADeletedRun` has one more demand, that an ordinary pass is refused too (bug 896). Nothing else in it has changed.

`test_a_block_cache_and_a_pickle_open_a_file_again` is now two tests. The pickle's has the same demand, with one more kind of cache. The block cache's demands a refusal, since that cache gave zeros (bug 926).

## A second reading of the changes from `63c7942` to `1eca19c`

By a reader who wrote none of them. All were read, and none was run. No limit, timing, workload or seed of a test that must pass was eased.

| Change | As strict as before? |
|---|---|
| `TestAFileThatIsOpenForWritingIsNoFrame` (bug 907) | Stricter. It used to demand the full frames of an open file, which was the bug. Its other demands are the same |
| `TestABadFrameWithFalseOutputsHasItsResultInTime` (bug 902) | Stricter. It has the same story, fails where it skipped, and now forbids an early failure too |
| `TestARestoreThatMeetsALostPackForgetsNoResult` (bug 908) | Stricter. It demands a refusal first, and then all that it did |
| The block cache's and the pickle's test in Python (bug 926) | The pickle's is stricter. The block cache's demand is reversed, since that cache is now refused. The test was new with bug 920, so no older demand is given up |
| `TestARestoreRefusesAnIncompleteFileOfADeletedRun`, `TestAFileIsNotSentUnderAGuessedNumber`, `TestWhichFilesMakeABuild`, `TestAFunctionThatNeverReturnedHasNoOutput` and the grid tools' checks | They only gain cases or demands. One new case is an expected failure of bug 874 |
| The test program of internal/worker, and the archive of lab/resultstest | Yes. They can do more, and older tests ask for none of it |
| The independent check's `steal` and cluster file | Yes. The same key and addresses now come from two functions. Its new part only adds |
| The scripts of bugs 810, 813, 820, 826 and 896 show narrower cases, and those of 860 and 900 are gone | They were expected to fail, so they demanded nothing. Each mend has a test that must pass |

## A second reading of the changes from `1eca19c` to `8007f79`, and of the block cache's test

By a reader who wrote none of them. All were read, and none was run. No limit, timing, workload or seed was eased, and no Go test lost a line.

| Change | As strict as before? |
|---|---|
| `TestSlowDisks/seed/12` and `TestOldBugs/random-5505.json` may refuse one frame in all | Stricter. The count is of the second play, which goes to the end, and the later skip does not undo a failure. Both remain expected failures. The one frame is counted and not named, so another could take its place unseen |
| The block cache's test (bug 926) | It demands something else, and rightly. It no longer demands that `blockcache::` can read, which only bug 920's mend had allowed. It read one whole frame with no fault, so it could not see the zeros. It now demands two refusals, and the right bytes through `simplecache` |
| The pickle's test (bug 926) | Stricter. It has the same demand, and makes it of a file without a cache too |
| `TestACancelledPassDoesNotHideAnIncompleteFile` and `TestParametersThatJSONWouldChangeAreRefused` | They are new |
| `TestTheCommandsThatAreStillMisread`, and the scripts of bugs 876, 927 and 928 | They are new, and expected to fail. They demand nothing, and replace nothing |

## A second reading of the changes since `f8cda1f`

By a reader who wrote none of them. Every changed line of a test, check, scenario and script was read, and the lists of tests' names were compared, so that no moved file could hide a loss. No bug was planted.
Tests that only moved, follow a renaming or gained demands are left out.

| Change | As strict as before? |
|---|---|
| `reader-limits` demanded 429 of a reader who waits for each answer. It now demands that this reader is served, at no more than its rate (bug 963) | The new demand is right, since a reader may now be slowed. **But two had no successor there:** a 429 with `Retry-After`, and that the reader is served after that wait. Both are back, for a flood of 400 requests at once. That addition is the second reader's, and nobody else has read it |
| `TestEachReaderHasALimit`, `TestARequestCannotCostFarMoreThanItsSenderPays`, `TestAnAccountGetsItsRateAndItsBurst` | Yes. Each refusal became the least time that the same limit implies, and the count of 700 is the same |
| `TestTickets` lets an unused ticket expire (bug 962) | Yes. `TestATicketLastsWhileItIsUsed` has a used one lapse after a minute without use, and the probe `redirects` is unchanged |
| Two programs of `TestAResidentProgramThatBreaksTheProtocolFails` now read their frame (bug 954) | **No.** One that prints a stray line and never reads failed at once. It now runs until it is stopped, since that line may be a library's banner. That is the mend's price, but nothing tested it. `TestAResidentProgramThatTalksAndNeverReadsFailsAtItsTimeout` has the two old programs |
| `TestASecondProcessThatFailsGivesNoOutput` is ordinary, and its second process now waits until the first has gone (bug 864) | Stricter, since it was expected to fail. But it steps round what is left: `(printf half; exit 3) & sleep 0.2` still gives the output `half`. Its old program failed rightly in 200 of 200 tries. **Its control, a wrapper that waits, had no successor,** and is back as a test of its own |
| `TestWhenAVoteIsFirm`: two workers of eight no longer make a firm vote (bug 214) | Reversed, and rightly: it demanded the bug. The cases of a dark site are unchanged |
| `TestACopyIsUnreadableForAsLongAsItIsSetAside` (bug 105) | Reversed for wrong bytes, and rightly: the copy is not destroyed |
| `TestForgottenRunStaysForgotten`, three tests of restores and files, and `TestARedoOfAWorkerPassesOverNoHiddenResult` (bugs 803, 896, 910, 927) | Stricter about answers: each refusal or note stood in for a mark, and the mark itself must now outlast the purge or the grace. **Given up on purpose:** that a purge leaves no key in the ledger |
| Four comparisons in `resultdb` leave out `Place` | Yes. Every field that there was is still compared |
| `TestADeletionSparesOtherBytesUnderANameThatWasTakenThreeTimes` restarts its buffer (bug 819) | Yes. Its last demand is the same, it now demands a 409, and `TestEveryTakingOfANameIsCounted` has the count within one life |
| The tests of bugs 115 and 818 in `catalog` are ordinary, and accept a refusal | Stricter, since they were expected to fail. That of bug 115 asks without `--force`. A forced deletion can still take unseen bytes from before disk format 3 |
| `TestSlowDownloadsOf50MBAreBoundedAndHoldUpNoFrame` has 600 downloads under a byte limit, for 150 (bug 405) | Its workload changed, and had to: each download is cheaper, so 150 no longer reach the bound. Both old demands stay, and 500 must begin |
| `TestOneJobCannotTakeAllItsWorkersPlaces`, and the tests of bugs 205, 213, 406, 705, 831, 845, 853, 868, 874 and 929 | Stricter: a lower bound, or a failure in place of a skip, with the same seeds |
| `TestSitesThatAreApartDoNotRedoEachOthersRedos` has a pass that reads the outputs (bug 868) | Yes. Without one nothing is redone. The upper bound is the same, with one more task under it |
| Five tests' programs name their gate files by an absolute path (bug 942) | Yes. They relied on a shared working directory, and their demands are the same |
| The fuzzer of the interface accepts 428, for deleting a run alone (bug 835) | Looser by one documented answer, and rightly. It no longer accepts 307 there |
| `scripts/test` and `scripts/drills` play in lanes, and `lab/e2e` runs more clusters at once | Yes. Every step, scenario and linter is still played |
| 23 scripts left `lab/known` | They were expected to fail, so they demanded nothing. Each bug has a test in Go that must pass, though those of bugs 105, 707 and 856 use no real processes. That of bug 928 would still fail, wrongly: it took results made under the new certificate for old ones. A copy that tells them apart by when they began is sound |
| `TestRunControlCannotOpenRunsWithoutABound` went with the bound on open runs (bug 404). The tests of a wrapper's trailer and of the store's gate follow bugs 1083 and 1100 | All were new since `f8cda1f`, so no older demand is given up. The bound on all runs has only a unit test |
| The probes' reports have three more fields: `Serial`, `Cause` and `Held` | Yes. A report had gained them, and the probes had not followed, so keepers would have thrown out every forgery as malformed. `worker-commits` demands that they are understood, but CI does not play it. Each forged lease has the true serial. The second reader made this change, having missed the need at first |
| `starved.yaml` and `poison-burst.yaml` play alone, on cores of their own | Their files are unchanged, but their machine is quieter than at `f8cda1f`, where other drills played beside them |

## Standbys, senders, denials, and bugs 209, 703, 1080, 1085 and 1086

| Change | As strict as before? |
|---|---|
| The act `sendWrongly` gets its 404 for a stream that nobody has, and not for the other buffer's | **No.** A buffer that took every stream of the cluster would have passed, though keepers would not ask it before a loss record. The second reader put that demand into `TestTheStatusNamesStreamsOnAStandbyAndThoseWithNoBuffer`, which has a third buffer |
| `lab/upgrade` accepted doubt for every output (bug 209) | **No.** A 409 for a whole output of the last release would have passed. The second reader kept the header to those that the release itself listed as incomplete |
| The script of bug 822 became `TestBesideASilentStoreOnlyWitnessesCanDenyAFrame` | Reversed for a buffer that ran throughout, and rightly: the frame was never sent, so the record is true. Played again, the script still fails. The successor demands `unknown` in the four cases with no proof, but has no real processes |
| The scripts of bugs 209, 820, 840 and 866 left `lab/known` | Yes. Played again, all four are sound. The successor of 820 has a buffer that lost its disk, and none that relayed the frame |
| The simulation's judge lost its excuse for bug 822, counts pins by buffer, and looks at standbys too | Stricter |
| The tests of bugs 1030, 1085 and 1086 are ordinary | Stricter. That of 1085 now compares names and bytes |
| Two tests that counted hundreds of files became `TestALargeDirIsRealFilesToEveryProgram` | Stricter. It has 300 files for 600, but the one bound left is 256, and it plays all six kinds of program |
| `TestATaskThatWroteThroughALinkIsRepeatedByItsOwnWorker` uses a link that `dir` has | Yes. Its large file is no longer a link, and the demand is the same |
| Two cases of `TestWhichProgramsMayHideAStop` are skipped before Linux 6.15 | Yes on newer kernels. **Given up on older ones,** where such programs' results now come a second later |
| The handshake's test wants `SameMachine` for 0 | Yes |
| The C++ sender's restart test kills all buffers, and `test_each_outcome` turns a standby off | Yes. Both needed that to reach their old demands, which are unchanged |
| `test_openapi.py` fuzzes `askCopies` at the buffer | Stricter |
| `full_rate.py` has three plays of 10 s, for one of 18 s | Stricter in its faults and its 3 s. But CI does not play it, and its author could not make it pass on three cores |
| `dead-buffer.yaml` got the shipped sender, and plays alone | It is new, and its limits are the same. Its machine is quieter than when it first failed |

## The scheduler, and the last changes for slow machines

All of these were only read, by someone who wrote none of them. No bug was planted.

| Change | As strict as before? |
|---|---|
| A late refusal of frames under 4 MiB on limited machines is an expected failure (bug 1200) | No older demand is lost, since the seed must then pass without the limit, as it had to before. **But the excuse is wide.** It takes two thirds of the limited seeds, any number of refusals, and machines of 3 to 10 times the data rate, where trial 15 had 1.8. The replay also hides the late result that seed 7,100,001 then gave |
| The judge of promise 6 reckons a limited site at its machines' speed over 4.15 (`holdingRate`) | **No.** That is right for a site that is alone. It is also used when both are up, so machines that carry usual running at 1.63 count as unable below about 2.4. `TestNoOverloadOutlastsItsCause` and the tests of large outputs forbid every refusal themselves, so they lose nothing |
| A frame without `?wait=` may wait 8 s for room | **No,** though no test's text changed. Every test that counts refusals gains up to 4 s, and the uneven contest is more uneven. `TestLinksInAnEvenContest` names its wait, and is as it was |
| The simulated disk's chunk stands for 8 MiB, and not for a whole frame | Easier, and rightly: a real chunk has 1 MiB. Figures for disks from before it cannot be compared with today's |
| A block that was read in the last second is free | **Easier than a real disk.** It is meant for a block's further pieces, but a second reader gets it free too, and each read renews the second. So `reads that slow the disk` may not pay for both a worker's read and an extra copy's. That story was an expected failure before, and the journal has no play of the old scheduler in the new model |
| Three tests that were expected to fail are ordinary, and there is a story of hot streams | Stricter |
| The tests of `custody` and `link` in [the scheduler's table](scheduler.md#tests-that-changed) | Each successor is exact about its own rule. **Reversed by design:** a pinned frame gets no extra copy beside a dark site, and a crowded buffer leaves second copies to the other site. **No successor** for the bound on the bytes of second copies that one buffer sends itself, which went with `maxDirect`. No test sets `Uplink` |
| Four tests of `custody` expect no extra copy of a pinned frame, or a later one | Yes. What is saved and what is released, and when, is as it was |
| `TestASmallFrameOvertakesALargeOneOnlyAtItsLastTry` moved, and `TestAFrameWaitsOnceASiteIsBack` demands 4 s | Yes. The first now goes through the real admission |
| Two tests use the new ranks, repair's story has another run, and two planted bugs follow their lines | Yes |
| `TestTheClusterChangesDuringARunWithNoRestart` and `TestADeletedRunNeverComesBack` wait for their later pass between runs | **No.** Neither shows any more that a later pass finishes beside a live run. No promise says that it must while the workers are full, and the tests' own subjects are demanded as before |
| `TestReplacingAStore` kills the other site's stores as its drain begins | Stricter in that fault, but **the draining store, the buffers and the other keepers no longer restart.** The independent check's part `map` cuts a draining store's power |
| Two tests of restoring wait until the restarted keepers are ready | Yes. It is the documented step |
| The script of bug 705 kills the site first | Yes. It keeps an open bug visible, which standbys had narrowed |
| crawling-stores.yaml plays on cores of its own | **Easier, and it followed a failure.** No limit, seed or load changed. But the last release passed on the six cores on which this one failed twice, so CI no longer shows that difference |

## The founding, suspect failures, backups, runs in the ledger, and the cluster map

These were read, and not played again, unless a row says so.

| Change | As strict as before? |
|---|---|
| The simulation's operator accepts the suspect failures of a complete pass that is no chain | **No.** It used to need a program that fails on most frames, or on all. Now a redo that never begins would pass, outside chains. With the old condition, `on-most`, seeds 0 to 59 of `TestCommands` passed. That was not put in, since the other seeds and tests were not played with it |
| The dispatch tests' `settle` demands plain failures, but for five cases. `FuzzMishaps` accepts failures before it demands that no series is left | Stricter. Only one of the five demands that its failure is suspect |
| `TestAPoisonFrameAtTheEndOfARunFailsOnThreeWorkers` gathers its attempts from all keepers | Yes. The third is now made at the other site, and there are still exactly three |
| The scripts of bugs 887 and 408 became tests in Go, and the test of bug 886 is ordinary | Stricter. That of 408 has no real processes, but also tries a second keeper |
| Two tests of mixed runs in `lab/e2e` went, and `catalog`'s tests of `Mixed`, `Early` and `Reused` | **No.** Nothing demanded a stall after `ledger recover --join`, and there was none (bug 1386). `TestAnOldRunsResultsDoNotPassForTodaysAfterAJoin` now does. **Given up:** that the older run's end is withdrawn |
| `TestAnOldDeletionSparesTodaysRun` became `TestASiteThatMissedTheWipeIsNotMixedIn` | Yes without `--join`. **No test has an old deletion after a join.** Played by hand, today's frames were kept and served |
| The two tests of frames on disks from before a wipe use `salvage`. The tests of carrying and of setting aside went | The same bytes must reach both sites, but a person now does it, as designed. In the first, stores are now down too, which makes the disk the only copy |
| `wiped-cluster` demands unchanged files, and then empties the old disks | Stricter on the files. It reads today's runs only once the old disks are gone; `TestASiteThatMissedTheWipeIsNotMixedIn` asks beside one. Nobody has played it |
| The census's tests became `TestAKeeperNeverGuessesTheIncarnation` | The election went with its test. The cases were not compared one by one |
| The simulation's excuse for bug 865 went, and its pattern for bug 867 has the new words | Stricter |
| `TestARestoreSaysWhatItMayLose` lost the doubt of a keeper with no backup | Rightly: that doubt was bug 865. It has two new ones |
| `TestARestoreDoesNotMissThePacksOfAPurgedRun` is reversed (bug 1260) | Rightly, since a purged run keeps its packs |
| The script of bug 810, the two `TestAnOldBackup` tests, and the tests of large backups | Yes, with the same faults. The last are stricter: an unfinished backup must not replace a whole one |
| The tests of merging runs' records became `inventory/run_test.go` | Yes. The property is the same, and each crossing must also name the end that lost. A correction at each site cannot happen any more |
| In `TestBothSitesChangeARunWhileApart`, Corbel refuses the second opening | Stricter, since it reaches the ledger. Two different ends are in `TestASiteThatIsAloneQueuesOpeningsAndEnds` |
| The tests and scripts of bugs 207, 813, 837, 846 and 953 are ordinary tests | Stricter. That of 207 demands a warning, and no refusal |
| The simulation's detector takes a queued opening or end for recorded. Its judge wants none queued or dropped in calm | Stricter. A dropped end is excused after any damage to a disk, and any overruled end excuses it too |
| `lab/upgrade` kills the keepers and puts old disks back | Stricter. It does not demand that the kill came before the last run had moved |
| The scripts of bugs 821 and 826 became tests in `catalog` and `lab/e2e/apply_test.go` | Yes for a machine that has a map. **Given up:** the case "it did so until it restarted", of a buffer that took a stream by its own file. That now needs an empty disk too, and is [a limit](cluster-map.md#limits) |
| `TestAKeeperThatLacksNewStoresDeniesNoFile` applies its file. Two tests of old files expect other words | Yes. A store that is in no map is given nothing |
| `TestAKeeperThatWasAddedWithStoresShowsNoRunAsEmpty` waits for `/healthz`, and restarts the keepers too | Yes on its denials. **Given up:** that such a keeper gives a status, and that it serves once only the stores have restarted |
| `TestAKeeperWithAnOldFileKnowsOfTheArchive` expects `is not safe in the archive` | Each deletion is still refused, but the words no longer show which archive was demanded. `TestARunIsPurgedOnlyIfItMetWhatEveryKeeperDemands` does |
| The simulation's detector takes a 404 for a stream that has moved, and all maps must agree in calm | Stricter. But a node's saved map is a variable, which an old disk does not put back. So no seed has a node that returns with an older map than it had |

**Bugs 114, 821 and 1380.** `TestReplacingAStore` restarts a keeper at each site with the edited file, and first checks that one is no longer enough.
`TestAnOldSiteThatHearsNobodyElseIsNotBelieved` moved from the catalog to lab/e2e, and asks for the frame. [Bug 821](bugs/bug-821-old-buffer-is-not-asked.md) describes its two.

**`awaitRelease`** returned too soon if the keeper had heard a store, and not yet the buffer. Corbel then got the frame from the buffer, and listed it, rightly. The helper now first waits until the buffer has been heard. No demand changed.

**Bug 972.** Its expected failure asked `last:` to fall back, which would break a documented refusal. `TestEachRunTakesTheNewestWholeCalibration` has the same dead buffer with `newest:`, and also checks the file and the note.

## A second reading of the last wrong answers' tests, and of the work on cost

Each was read beside what it replaced, by someone who wrote none of them. No bug was planted.

| Change | As strict? |
|---|---|
| The expected failures of bugs 114, 952, 1030, 1080, 1086, 1363, 1380 and 1384 are ordinary tests | Stricter. That of an old site now asks real processes for the frame |
| Bug 803's mock keeper says `doubt` | Only together with the new test in `lineage`, which shows that a real keeper says it |
| Bug 214's test is reversed | Rightly. The two builds differed only in their names, and the documents promise the one that most workers offer. It is no mend: a stale build on most workers still wins |
| Bug 703's table has three verdicts | Stricter. Each store that was refused still is, and two that were let in now wait. A misplaced store that already holds frames runs until it is found out, as before |
| Bug 821's test moved to `clustermap` and `lab/e2e` | Yes. The old one also accepted a buffer that refuses the frame |
| In bug 822's test, the store reports its unfinished copy | Yes for the catalog. The test sets that report by hand |
| Bug 835's late request uses a connection that was opened before the commands | Stricter in its five commands. **Given up:** a request that a proxy sends late on a new connection, which no keeper can tell from a new command |
| Bug 972's test uses `newest:` | Yes for that form. `last:` still refuses beside a dead buffer |
| Bug 1400's test no longer reads the alert's file | Yes, with `alerts_test.yml`. It also demands the alarm when no site takes frames |
| The simulation's excuses for bugs 301, 304 and 1200 went | Stricter on refusals. But the mend is a longer wait, and the simulated detector waits without limit until the calm. Only `patience_test.go` holds the wait to 30 s |
| In `TestAFrameWaitsLongerOnlyWhileTheBufferKeepsUp`, the frame that is refused has others behind it, and is no longer larger | It follows the new rule. A buffer that falls behind must still refuse after 4 s |
| `TestBusyMachinesAreNotTakenForAFullLink` uses the whole model | The limits and the lateness are the same. The model gives the kernel's round trip exactly; a test in `wire` has a real one |
| Bug 808's two tests became `TestConnectionsThatTurnSlowStillFillTheLink` | It demands the effect, 0.8 of the link. **Given up:** that a quick connection is ever forgotten |
| "A blocked signal" also waits for the signal | Rightly. One that is blocked and never looked at cannot shorten an output |
| The workers' test runner repeats a task that met a stand-in or was disturbed | Yes. The worker does the same, as often |
| `awaitRelease`, `TestReplacingAStore`, `TestANewBufferTakesNoRevokedToken`, and the two tests that now accept a doubt | Stricter. Each first demands the new refusal, and then all that it did before |
| The tests of stalled clients and unknown versions use the channel | Yes, with as many cases |
| The writer's test allows 60 writes in 3 s, for 40 | **No**, by design: it is two for each round trip. It has no fault |
| A fast store keeps 0.5 GB at most, for 1.5 | It follows the new bound. It has no fault |
| The testbed's `true-rate` scenarios have other hosts and an `mtu`, and the wide one went | The load, faults, seeds and expectations are the same. Their results cannot be compared with earlier ones |
| The programs with traps and handlers now get their signal, and one whose handler is unused is not held | **Looser**, and rightly: the worker now sees each signal that arrives. A program with a handler and a connection, which may be a relay, is still held |
| The simulation's judge counts a parity, and a site's archive, in place of a copy | It follows the new promises. It asks the disks and the archive's bytes, and no keeper. A pinned frame still needs both sites |
| The simulation rots every record of a copy, and harms a store once frames are held again | Stricter |

## A second reading of parity's checkers, and of three other tests

The reader wrote none of them.

| Change | As strict? |
|---|---|
| A buffer may let go of a frame that has a parity | Yes. The checker reads the parities from the disks, and takes away each store in turn. A planted bug, which puts a parity beside its frames, is caught |
| A frame that can be rebuilt counts as existing | Yes. In calm it must still be at both sites |
| A parity could be dropped if its frames had **ever** been at both sites | **No.** An extra copy's drop needs them there when the store is asked. Both now share that rule, and a planted early drop is caught |
| `held` is judged when a keeper first says it | It is new. It does not show that `held` is withdrawn after a loss. `TestAGroupIsHeldOnlyWhileItCanLoseAnyStore` does |
| The drill's judge | Parity did not change it. It asks only whether a held frame survived. No scenario sets `hold` |
| `TestBothEndsUseBBR` became `TestBothEndsUseBBRUnlessTheyAreKnownToBeNear` | **No.** It sets the round trip by hand, so it would pass if dialling and accepting never looked at it. Nothing in it is near |
| `TestAFastStoreKeepsMoreThanTheChunksOfItsReadersAndWriters` | Rightly changed, for the new bound of 400 chunks. Its lower limit is looser, but is still what its name says |
| `TestWhichProgramsMayHideAStop` sends the signal that each handler waits for | Rightly. Each program that could have been cut short is still held. The skip on older kernels went, which is stricter |

`TestAParityThatOutlastsAnEvictionRebuildsNothing` now gives its site an archive, and tries both orders of the news. Its demand is the same.

## A second reading of the changes for bugs 1639 and 1720

The reader wrote neither, and planted no bug.

| Change | As strict? |
|---|---|
| One timing of `TestFullBuffersAtTheEdge` is expected to fail (`3e82efa7`) | **No.** The test was right, and the system is not mended. Any breach of promise 6 is excused in that timing. The play ends there, so its later losses and its recovery go unjudged, which `playOn` would avoid. The other timings keep their demands |
| The archive's tests prefer XRootD 5.9, behind a door that asks again (`191ba75e`) | The demands are the same, but **the surroundings are easier.** The door repeats a HEAD, and turns other silence into a 502. The test of retention no longer reaches XRootD directly. A new unit test shows that a silent request is given up, but not that a keeper then tries again |

## Demands that were put back

Second readers had called each of these changes less strict.

| What had been eased | What is demanded now | What that shows |
|---|---|---|
| The schedules of bugs 301 and 304 let a frame wait without limit | `TestAnImpatientDetectorIsNotRefused` plays them with a wait of 4 s too | Both bugs are open again. Over a third of the timings refuse a frame late, by up to 5 s |
| The timing of bug 1639 ended at its first refusal, and the test of 1637 at its first failing timing | Every timing is played to its end, and must keep the other promises | Both stay open |
| The simulated operator accepted the suspect failures of any complete pass | It does so only for a program that fails on most frames, or on all | The 200 seeds of `TestCommands` pass |
| The judge of promise 6 reckoned each site as if it were alone | With both up, it reckons with usual running. `TestMachinesWithLittleToSpareKeepThePromises` draws machines of 1.9 to 2.3 times the rate | No needless refusal in 30 seeds, but late results: bug 3061 |
| Two end-to-end tests waited for a later pass between runs | They first give it a minute beside the live run | Bug 1758, if the machine is busy |
| The drills' detector opened at most 200 connections a second | A scenario with `flood: true` has no limit | lab/known has one for bug 952 |
| The archive's tests had a door that repeated a HEAD | `TestAnUnansweredHEADIsReportedAndHoldsUpNoOtherRun` has none | Bug 2329, which is mended |
| `scripts/known-bugs` could fail nothing, and an expected failure in Go passed in silence once it stopped failing | With `--strict`, each listed script or Go test must show its bug | |

The simulated ledger took a revision for a transaction that changed nothing, which etcd does not. It no longer does.

## Tests that the mends since 0.1.0 changed

| Change | Second reading |
|---|---|
| `TestTheRefusalsOfAFullBufferOnBusyDisksEnd` and `TestThinDisksOutlastAnOutage` are expected to fail, with bugs 3061 and 3062. Each is played as before, and then again without the one limit that it breaks | None. **They are less strict:** both passed before, and the system was not mended |
| `TestABufferIsDrainedOnlyOnceBothSitesHaveItsPins` ends its run first, since an open one now keeps the buffer from being drained (2403) | None |
| The bug that `TestAnEvictionWithoutProofIsCaught` plants now turns off all reading back | **Not confirmed.** It no longer shows that skipping the eviction's proof alone is caught |
| `TestRebuildFindsLongFilesAndPinsToBeSafe` demanded bug 2409. Its successor demands that a true pin survives | As strict, if nothing pins a frame after its write, which the reader did not check |
| `TestAPythonProgramThatIsInterruptedFromOutsideIsHeld` has a successor that demands a hand-back. The tests that demanded bugs 2002, 2210 and 2304 demand their mends | As strict, or stricter |
| A test that demanded bug 2222, and the upgrade's plain GET of an output in doubt (2219), demand their mends | None |
| The demands that were put back, above | As strict, or stricter. But `expectLateRefusals` does not bound how late a refusal is, or in how many timings |
| The senders' stand-in buffer answered `copied` if the test killed it in the middle of a question, which failed one test in CI. It now gives no answer. With that moment drawn out to 0.6 s, the test failed before and passes now | As strict. No demand changed |
| The simulation's judge of a removed store blamed it for a copy that it took after it had been added again (seed 13379335). It now leaves out a store that was still empty under a later map. At `cc2766bd` that seed passes with the same events, and fails if keepers are made to remove a store that is not drained | Sound, but it did not check that the later map has the store. It now does |
| The act `redone-outputs` demanded the redo of outputs that had outlived the cut in a keeper's connection. It now restarts both ends of those connections before the cut ends. It then held, in one play | The same demand, and the old premise was wrong. The act no longer covers keepers that live through their stores' wipe, which `TestDestroyedOutputsAreMadeAgainUnasked` does. One play is thin evidence |
| Three heavy scenarios play at once, where it was four. See [the time that CI takes](ci-time.md#drills-that-share-a-disk) | The same limits, loads, seeds and judge. **The machine is easier,** after failures whose cause is only inferred |
| `TestFramesOnHungDisksAreNotCalledLost` failed once under load. All three stores had noticed their hung disks at once, so the keeper heard only the readout, and rightly said that it might be behind. The test now takes that answer too, with the same demand on its frames | As strict on its subject. An unmarked answer is not promised to a keeper that hears one location |
| The simulated run control repeats an end that gets 428 with its version, as the manual says. Since bug 2614, it could not otherwise end a reopened run with its old length | It repeated after any 428, which was too wide. It now does so only for a length that was given before |
| `TestALongWaitWarnsThoughItNoLongerGrows` expects a warning for a standing queue (1652) | Right, but it no longer guarded the warning at half the deadline. A new test does |
| `TestPlainRequestsInTurnAtBothSitesAreAllCarriedOut` gives each end a new length, and the API's fuzzer lets an end get 428 | **Less strict,** as the mend of 2614 forces |
| The tests that demanded bugs 2226, 2505, 406 and 704 demand their mends. The expected failures of mended bugs are demands | As strict, or stricter |
| The expected failures of 115, 701, 3164 and 3167 were rewritten with the facts that their mends use | Stricter than a skip. That of 701 sets `LastLoss` by hand, so the code that sets it is unguarded. The old case of 3167 had lost its test, and has one again |
| The upgrade's test compares only whether there is a doubt, and takes a conflict for one | As strict for f8cda1f, and new for cc2766bd |
| The worker's tests follow [the program's view](the-programs-view.md) | Four were less strict, and were restored. The rest are as strict, or stricter |
| `TestADirThatCanNeitherBeMountedNorCopiedIsRefused` opens its huge file for writing, since a read needs no copy | None |
| `TestEveryWayToChangeTheArchivesIsChecked` restarts the stores too, since they take no archive on a keeper's word (3162) | It follows a step that the changelog names. Its demands are the same |
| `TestForgottenRunStaysForgotten` removes its hook after the commit that it races. It had failed once under load | The same demands. The cause was found by reading |
| The simulation's excuse for bug 867 also takes the reason that the mend of 810 gives: outputs whose results are in no backup. Seeds 169 and 176 of `TestCommands` had it beside the old reason | None. **It is wider,** since that reason alone now counts, if disks were damaged with the ledger |
| The check `costly-requests` demanded that one physicist can begin 99 passes in a run, which was bug 406. It now demands a refusal after 80, and in a second run the old one at 100 | None |
| Seed 24 of `TestSlowDisks` is expected to fail, with bug 1637, which one in thirteen of its timings has. The mends drew such a timing. It is played as before, and then again with a minute for the buffer to drain | None. **It is less strict:** it passed before, by its timing, and the system was not mended |
| Schedule 24 of `TestMachinesWithLittleToSpareKeepThePromises` is expected to fail in the same way, with bug 3063 | None. **It is less strict:** its earlier timing refused nothing needlessly, and the system was not mended |
| big-frames.yaml is expected to break promise 6, with bug 3064. The scenario and its judge are the same, and any other broken promise fails CI | None. **It is less strict:** it passes at `cc2766bd`, and the system was not mended. It has since been, and the excuse is gone |
| `TestLargeFramesAreRebuiltFromTheirParity` sends its frames all at once. It had failed under load, with two copies of each frame: a frame waits only five seconds for a group. Pauses of 3 s between the sends gave the very same bytes | None. Its demands are the same |

## A second reading of the changes since `74b17363`

The reader wrote none of the mends, and read every line that was changed or removed in an existing test, judge or checker.

| Change | As strict? |
|---|---|
| The nodes' protocol became 5, and `lab/verification` went on sending 4 | **No.** Every message of its thief would get 426, so no check of a node's rights could be made. CI plays none of those parts. It now sends 5, and a test holds that to the product's number. `roles`, `worker-commits`, `worker-writes`, `revoked-key` and `false-revocation` then held, in one play each |
| The simulation's judge remembers that an output was on two machines before an earlier fault | As strict, because **it did nothing:** it counted copies of the winning output, which is not known until its result is seen. Seed 31003197 had passed by its timing. It now counts by checksum. `TestTheJudgeRemembersOnlyAnOutputThatWasOnTwoMachines` fails without that, and demands that two rivals do not count as two copies |
| The judge lets a store drop a parity that it has on another disk | Yes. The twin must be sound, and the last copy's drop is judged as before |
| Two planted bugs follow the code that they edit | Yes. Both were played, and are caught for the right promise |
| Three excuses left `expected_test.go`, and so did those of bugs 301, 304 and 1639 | Stricter |
| Seed 79 of `TestFullBuffersOnShortLinks` is expected to fail, with bug 3862 | **No.** It passed before, and the system was not mended. Only a late result is excused, and the seed must pass with a longer deadline |
| `TestAFalseRevocationIsCured` became `TestAKeepersKeyRevokesNobody` | The new test is right, and fails if signatures go unchecked, which was planted. But **a demand was lost:** an admin's token can still make a false revocation, and the manual's cure had no test. The old test is back, with signed orders, and passes |
| `false-revocation` demands that two machines are not believed, and that an admin is | Stricter. Its lie had no orders in it, so it would have held even if signatures went unchecked. It now has unsigned ones |
| `full-buffer` offers twice the capacity before it demands a refusal | It follows the mend of bug 301. It still demands a refusal, and a wait of 4 s before each. It held in one play |
| The pretended S3 answered every HEAD with the right size | **No.** Nothing demanded any longer that an object of the wrong size is refused. `TestS3IsReadBack` now tries each short object both ways. The stand-in of `archivetest` only gained S3 |
| The tests of gossip sign their revocations. The expected failure of bug 3165 went, and that of 3801 is new | Yes. The liars now have an admin's token, which is harder |
| A worker whose map has a forged program under an old signature runs none, where it ran its own file's | Yes. It still never runs the forged one |
| A split that loses ground is first made older | It follows the mend of bug 1440. A new test has the young split |
| `TestARestartedBufferKnowsOfItsBacklog`, and the worker's cases of bugs 3404, 3406, 3407 and 3635 | Stricter. Each was a skip, and is a demand with more cases |
| The expected failures of bugs 853, 3183, 3401 and 401 are narrower | Nearly, since what was mended is demanded elsewhere. The old shell line of 3401 holds too. **Nothing demanded any longer** that a used connection outlasts the flood of 401. `TestAFloodSparesASendersUnusedConnection` now does, with a small request |
| The test of Slurm's sockets skips on an old Landlock | Yes. Bug 3402 has a case of its own, which no longer depends on the kernel |
| Python's test of a revoked key revokes every buffer | Yes. A standby would now take the frames, which a new test demands of every sender |
| The keeper's random test of parities, the test of a mounted disk, and the test of a standby without its disk | Stricter. Each keeps its old steps, and has more |
| Seven scripts of `lab/known` went with their bugs | Each has a successor in Go. Six were played once more, and hold. **That of bug 3045 could never be played:** it imported a module that does not exist, and its crash passed for the expected failure. A crash now counts as no verdict |
| A restarted buffer takes only an outage's frames for a backlog | It follows the mend of bug 4061, and demands both sides across real restarts |
| `TestNodesThatWereRevokedWhileDownActAsRevoked` revokes the keeper first | Stricter. That keeper has then missed the buffer's revocation |
| The cases of bugs 832 and 3511 are demands, and seed 79 has lost its excuse | Stricter. What is left of the first two has narrower cases |
| The test of the scrubber's pace sets up its slow disk before the store runs | Yes. No demand changed |
| `TestLargeFramesAreRebuiltFromTheirParity` sends its frames at once, and not in turn | The demands are the same, but **the workload is easier,** and the change followed a failure. The old premise was wrong: a group closes after five seconds, so on a busy machine frames in turn may rightly get copies |
| `TestARunIsDeletedWhileEveryStoreIsFull` first has the backups fail beside room for outputs | Stricter. All its old steps follow |
| The pretended keepers of the buffer's tests know some runs. The tests of a store's place give it the map by a function | Yes. No demand changed |
| The case of bug 3966 is a demand, in every view | Stricter. A `dir` that is too large to copy has a narrower case |
| The scripts of bugs 3745, 3746, 3748 and 3749 went | Each was played once more, and holds |

These three are older.

| Test of 0.1.0 | Its successor |
|---|---|
| `TestAPythonProgramThatIsInterruptedFromOutsideIsHeld` | Stricter. The same program and signal must give no success at all, and a neighbouring test keeps the hold for a program's own signal |
| `TestAnOperatorWhoSearchesScratchHasNothingCopied` | Stricter. It allowed one repeat of the task, and `TestAnOperatorWhoSearchesScratchHasNoTaskRepeated` allows none. Its program is unconfined, where the old one had a sandbox |
| `TestRebuildFindsLongFilesAndPinsToBeSafe` | As strict. A buffer marks a frame after its write only to release it, or with the mark that it has just written. No test had an unpinned long file any longer, and the successor now has both |

## Bugs 4162 and 4163

| Test | Change |
|---|---|
| `TestAProgramThatTakesOnlyAPipeGetsOne` | It demands five starts for two tasks, where it demanded three. That is the mend's cost |
| `TestAPipeMisleadsNoProgramThatFailedByChance` | Its programs now fail twice, since one failure no longer leaves them with a pipe. The lines and the demand are the same |
| `TestATaskIsRepeatedIfItsDirectoryIsSwapped` and `TestEverySwapOfADirectoryIsNoticed` | Another process makes the swap, and not the task itself |

*Second reading:* all four are as strict, and each was seen to fail with its mend taken out. `TestAProgramThatFailsWithAPipeGetsTheFileAgain` could no longer fail, since one chance failure leaves no pipe. It now begins with a program that needs one, which is the reader's own form, and fails without bug 4041's mend.

## Declared programs

A second reader read the lists of the worker's retired tests, the bodies of nine of them and of twelve successors or cases, and tried the old wrong outputs with real programs. Every Go test that has gone from `internal/worker` and `program` is listed; a row marked "by its reason" was judged without reading the old tests.

| Tests, or limit | Verdict |
|---|---|
| The learning of pipes (4162) | As strict. Standard input is the declared kind after any failure |
| Seeks and positions in the output | **Weaker, and not all loud.** A relative seek back gave wrong bytes as `ok`; that demand is restored (6223). A seek through a second opening to anywhere but the start, and `ftell`, are still silent, though equal to `try` (6224, open) |
| Swapped directories (3405, 3972, 4167) | As strict. A copy is whole, and a replaced link repeats the task. Edits within a linked directory go unseen, as the manual says |
| Order of listing, times of change and hard links (3403, 3511, 3966) | Retired rightly with the standard. They are neither impossible nor loud: a copy differs from its source, as documented |
| What lies above `dir` (1080) | Impossible on a new cluster, and held on an old one, also after a restart and with a worker's own file. **Except under `up -- PROGRAM`** (6220, open) |
| Large directories | Refused loudly. After the advised `link`, `find geometry -type f` finds nothing and is `ok`. That is documented and equal to `try`, and the old test forbade it |
| Private writes | As strict for copies. `up` linked a scratch file that its arguments named, which gave wrong outputs; that demand is restored (6221) |
| `TestAProgramWorksAsIfItWereNotWatched` | Narrowed for two rows only, and loud there. Accepted |
| Daemons, the watch's own time, tools in scratch | Accepted, by its reason |
| Setups, late files, a shared Go task's `timeout` | The successors demand each pass's own bytes, no file in the next frame, and a dead process. Accepted |
| Generators, `attempt`, banners, `memory`, the changed set-ups | Accepted, by its reason. The scripts of the old wrong outputs for generators, setups and `memory` now hold or fail loudly |
| `TestWhichFilesMakeABuild` | Stricter for copies. It is weaker for the one case that its author names |
| Limit 3182 | Accepted: the proof covers refusing and waiting. Its case shows only `unwatched`, and no relay |
| Limit 869 | Accepted only for a status that the program was given. **Not proven** for `$(reco \| gzip)`, `popen` of a pipeline, or `<(reco)`: the program is never told, the watch sees the exit, and a refusal is possible (6222, open) |
| Limit 913 | Accepted for installed packages, which no refusal or wait can find. **Not proven** for modules beside a linked script, which is what `up -- python3 reco.py` declares: an edited sibling gave other outputs under the same `program_id`, and a worker could ask for `build` there. That part stays an open bug |
| Limit 6103 | Accepted. Waiting shows nothing, and a refusal would have to cover every shared program |
| Limit 6104 | Accepted, though its proof should say why: an older thread never ends, so a wait has no end, and a refusal would cover every Go program and every pool |
| What is left of 3401 | Accepted as part of 213: the proof covers refusing and waiting |

## The founding, proof and late commands

A second reader compared each of these tests with its successor, and played the behaviour on real processes; see [the review](review-of-founding-and-proof.md). All are as strict as before or rightly reversed, except where the verdict says what was restored or is left.

| Old | Successor | Verdict |
|---|---|---|
| `TestARestoreOutlastsOneLostStoreAndNoticesTwo` (810) | `TestARestoreOutlastsOneLostStoreAndRefusesIfAnotherRestarts` | Confirmed. The old one demanded success after a keeper and three stores had restarted, which old disks look like. The new one still demands success with one store and every keeper destroyed, demands the refusal when one more store restarts, and then all four results |
| `TestATagOutlivesTheLedgerOnceItIsAcknowledged`, `TestARestoreAsksTheStoresOfTheMapInItsBackups`, verification's `commitWithoutBackup` | The same, with `--accept-loss` | As strict. All that was shown must still come back, and the first and last also demand the refusal |
| `TestAKeeperThatRestartsKnowsThatItsLastBackupIsMissing`, `TestAnOldBackupAtHomeDoesNotPassForTheNewest` | The same refusal, in other words | As strict |
| `TestARestoreMissesTheResultOfAnOutput`, its undecided half | The refusal for restarted machines | Accepted. The old rule applied beside one emptied store, where a quorum's other store has now provably run throughout |
| lab/sim: 867's skip | The demand for a refusal | Stricter, since no play is skipped. The judge in lab/sim/restore.go was not read |
| `TestPlainRequestsInTurnAtBothSitesAreAllCarriedOut` (2614) | `...AreCarriedOutWithTheVersionThatTheyAreGiven` | Confirmed. A third plain pause cannot be told from a late copy of the first, so the old demand was unsafe. Every command must still be carried out, with no 503. The successor failed until keepers closed the connection after every command |
| `TestAnEndThatAProxyHeldUpDoesNotEndAReopenedRun` (2614) | `TestARequestThatAProxyHeldUpUndoesNoLaterCommand` | Stricter, with ten cases for one. It missed the purge and the extent, which were bugs 6201 and 6202, and now have tests |
| `TestAnOpeningThatNobodyElseHasHeardOfIsRepeated` and its Python twin (207) | None | Accepted. The field is gone, and a 503 is repeated like any other |
| `TestASiteThatIsAloneQueuesOpeningsAndEnds`, `TestParametersThatMayNotBeHonouredAreNoSuccess`, `TestAnOpeningUnderAnOldMapHidesNoStreamAndNoChangedDefault` | The same, with the refusal | Stricter. The refused opening must leave nothing behind |
| `TestASiteThatMissedTheWipeIsNotMixedIn` | `TestNoClusterIsFoundedBesideAMachineThatMissedTheWipe` | As strict, and adds a buffer. `TestDisksFromBeforeAWipeStayOutOfService` keeps the demand that an old disk is untouched |
| The three tests of `--join` | `TestEmptyMachinesJoinADisastersSurvivorUnasked` | As strict for what remains. It keeps 3702's demand, but with one surviving store and not a whole site |
| `TestAnOldRunsResultsDoNotPassForTodaysAfterAJoin` | `...AfterADisaster` | It had dropped the cure without need. `accept-doubt` and the ten results are **restored**. Its other half cannot happen any more |
| `TestALedgerThatMissedTheWipeIsRefused`, `TestANewNameKeepsOutASiteThatMissedTheWipe`, `TestASurvivorThatIsKeptOutKeepsItsMap`, verification's `wipeUnderNewName` | The same, with `cluster create` | As strict |
| `TestAStoreOfAnUnfoundedClusterRefusesAnOldBuffer` | `TestAStoreOnNewDisksTakesFramesWithNoKeeper` | Rightly reversed, since no frame may wait for a keeper. `create` needs every buffer, which closes the old case |
| `TestPressedStoresProveAnUnreadStreamWithoutStagingIt` | `TestPressedStoresEvictOnlyWhatTheTapeHasGivenBackOrIsTrustedWith` | Rightly reversed |
| `TestPressedStoresReplaceAChangedColdObject` | `TestPressedStoresEvictNothingToASpoiledColdObject` | As strict on the refusal, and adds rot. It demands only that the loss is recorded; the scrub's test demands the replacement |
| `TestTheScrubReadsJustTheS3ObjectsThatHaveChanged`, `TestTheScrubFindsAnObjectThatRotsUnderItsETag` | `TestTheScrubReplacesS3ObjectsThatHaveChangedOrRotted` | Stricter. The ban on reading had to go |
| `TestATwinThatOnlyItsBufferCouldShowIsPurged`, `TestATwinThatWasNeverComparedIsNoLateFrame` | `TestAPurgeWaitsForAStoreWhoseTwinsWereNeverCompared` | As strict. The twin must still leave the disks |
| Three tests of deletion beside a silent store | The same, with `--now --force` | As strict |
| Five tests of the tape, `TestArchive`, `TestARunIsArchivedEvictedAndRecalled` | The same, with a disk that drops bundles, `trust_tape` or a wait | As strict. Only their set-up changed |
| The OpenAPI fuzzer's statuses | 428 for commands that have an opposite, and 403 for a forced extent with `once` | Confirmed, since it demanded the answer that 2614 forbids. This reader added 428 for a corrected extent (6202) |
| Limit 701 | | Accepted, with wider words: "with those of every keeper and store that knew better **old or emptied**". A second result was shown with emptied stores. Both look like a power cut, with or without a destroyed site, so any refusal or wait would need an operator where none may be needed |
| Limit 703 | | Accepted for a rehearsal. "Only a rehearsal may be founded so" is not yet true: see bug 6205 |
| Open 3421 | | It stays a bug, and is no limit, since a discard could wait for an admin. It was read, and not attacked |
| Open 6023 | | It stays a bug, and is no limit, since a founding under a used name could be refused. It was seen again, and a wipe with a new name holds |

## Senders and extents

A second reader compared the changed tests of the senders and of extents with those of 8af883bb. Two had been weakened without need and are restored, and the rest are as strict or follow a feature that was removed.

| Change | Verdict |
|---|---|
| The two tests of bug 1384 were retired with the roll call | Weaker. Both are back with their demands, and four more cover extents, a purge and a fenced standby |
| `TestAPromptTaskDoesNotWaitForeverForADeadBuffer` demands an unasked redo | It no longer demanded the second late input. That is restored. Stricter now |
| The tests of joined streams' inferred edges, and of buffers that forgot | Rightly retired. Their successor demands loss records where they allowed doubt, and the old rule keeps a test |
| The four tests of gaps in an open run | Stricter against false losses. A real gap needs twenty later frames, and its record is still demanded |
| The tests of denial, fences, old maps and witnesses end their runs | As strict on who must answer. They no longer cover an open run, which shares that code |
| Two tests of disks use `buffer_failed` gaps, and two expect `unknown` for `lost` | They follow from the same rule, and call nothing saved |
| `wait` beside a dead buffer exits 3, and not 0 | Stricter: frames are `unknown` |
| The simulation and the outside check let any pass lack an `unknown` input | Weaker as far as the feature needs. The least wait is still demanded |
| `test_it_forgets_nothing_while_the_sites_are_taking_frames` has no standby | Stricter: one buffer must get every frame |
| The tests of `--short-last`, and of guessed names | Rightly retired. Their successors demand the refusal and the pattern. A file on standard input still has its short last frame |
| Limit: a run can settle beside a silent buffer | Rejected, since waiting ends it. It is mended |
| Limit 1366: 503 for a frame that a dead buffer may have | Accepted. The 503 is the refusal, a wait would last until the buffer is back, and a 404 would be a guess |
| Limit 1480: a request that no buffer has read | Accepted. No machine knows of it, so nothing can refuse it, and a wait for it has no end |
| Limit 110: a file that is not whole under a matching name | Accepted. It looks like a whole short frame, its dead writer outlasts any wait, and to refuse it is to refuse every file. An interrupted `rsync --partial` makes one, on one machine too |
| Limit 802: twenty misnumbered frames and a pause | Not accepted. Waiting for the run's end ends it, and that was built and passed. It is a choice, made for earlier alarms, and stays an open bug |

## Slow machines

A second reader compared these tests with their forms at `8af883bb`, or before the change named, by reading alone. No demand was dropped without need, but three gaps are noted in bold.

| Test | Verdict |
|---|---|
| InASplitAFrameLeavesTheReadoutOnce, now ALateBufferSendsAFrameOnce... and ASecondCopyThatFailsComesFromTheBufferOnceItIsOnTime | Stricter on the pin. Weaker by design on a failed second copy, which now waits until the buffer is on time. **No test of custody demands the extra copy after 8 s for a frame that was sent once, unless it was relayed.** A drill with the sites cut apart and a store wiped lost nothing |
| BusyStoresEndASplit..., ASplitEndsWhileBusyStores..., now FramesThatAreLateAtFullStoresAreSentTwice | As strict on sending twice. Both old tests also demanded a new split once the backlog grew. **That demand has no successor,** since the rule went: the journal admits that such a buffer sends twice even on a short uplink. That is a weakness with no case, and not a proven limit |
| ASplitIsJudgedOnlyOnceItIsUnderWay, now FullStoresEndTheSendingOnce... | As strict. It asks for both outcomes through real orders, where the old one set fields |
| APinThatIsDueLeavesASite..., now APinLeavesASite... | Stricter: 6 s in place of 52, and no spare order |
| AnIdleSiteTakesOverFramesThatHaveNotBegun | Renamed only |
| SitesWhoseLinksAreBothShortTakeDifferentFrames | As strict. The list of orders is still exact |
| ACopyGoesBackToItsStoreWheneverOnlyTheConnectionBroke | The same demands, now for a frame that the other site has. The change is needed |
| AStoreThatLeavesTheClusterIsReplacedByOneThatJoins | One more line of set-up, and the same demands |
| EachStoreGetsItsPartOfOneSortedLineOfWants | Stricter. The reference is the same, and each store's wants now replace earlier ones |
| HeldFramesAreSoonSafeAgainOnABusySite | Stricter: the same story and 30 s, it is played in CI, and a refusal, a late copy or a minute fails it. The reader does **not** agree that the disks allow no less for one parity. The journal's floor is 30 s, the play takes 40, and its last 15 s at half use are untraced. Bug 3145 stays open |
| The simulation's judge of promise 6 | The same for equal machines: n equal stores still sum to n times one, and a buffer with no limit always qualifies. It never judges an uplink under 1.15, and is blind for 8 s after a buffer's stall. ShortUplinksKeepUp has 1.2 and 1.5, so **no test forbids a refusal at the aim's 1.1** |
| SlowMachines (new) | It skips on a late result or a needless refusal, as bugs 3061 and 3063, though none of its 60 seeds needed that. A regression within three deadlines or a minute's drain would pass as a skip |
| NoMachineMovesMoreThanItsSpeed, now two plays | As strict for its purpose, with the same four bounds. It no longer demands that a buffer beside a slow store sends twice, which the rule for late buffers does not promise |
| ATaskThatIsTooLargeIsNotLeasedInAnOpenRun | As strict. 3,500 frames are the twentieth of the gap that docs/promises.md now asks for, and ALongGapTakesMoreFramesToConfirm tests that rule. Pausing `prompt` touches no assertion |
| ASiteThatIsAloneQueuesOpeningsAndEnds, with members paused | The same assertions, and Corbel still has no majority. It no longer shows that a restarted majority works beside a site's dead stores. That is now a documented wait, and ALedgerThatHasRestartedWaitsForTheStores demands it |
| access_test.go's scope `declare` | As strict. It matches docs/security.md, goes only to the two tokens that had both write and control, and opens one new route |

## Proofs, foundings, and five earlier changes

A second reader compared each of these tests with its earlier form, and judged three arguments for limits. No demand had to be restored, and one of the three arguments is accepted.

| Test or argument | Verdict |
|---|---|
| ThirtyRunsPassThroughStoresThatHoldFive | Stricter: `trust_tape` is gone, so it covers the default again, and the earlier easing is undone. Its stand-in drops a released file, without which no proof could come. It was read, and not played |
| AReadThatIsRefusedHasNothingSentAgain | As strict. Any upload under the run still counts, once the outputs' first ones are there |
| `curator.hold` | As strict: the held request is now surely about frames. Requests about outputs now go on meanwhile |
| The wipes that keep the name, in lab/e2e and lab/verification | As strict. The new step is the manual's. The keeper's own refusal of a second founding is still demanded, beside the command's |
| WhatTheLastReleaseStored..., WhatAnEarlierReleaseStored... | Stricter: one more release, and frames are read at each site. The new fixture has no secrets, so its set-up adds the archives to the nodes' own file. It therefore does not show that a map alone keeps them |
| The retired cases of 6023 and 6205 | Their successors demand the refusal itself, which is stricter. 6023 is ended for the command only: a direct POST, an early copy of the secrets, or a `create` that gave up still passes |
| The worker tests' `hold` | As strict. One more wait in the set-up, and no assertion changed |
| BenchmarkView | It asserts no less. It now reads all the files where it read up to 40, so its figures cannot be compared with earlier ones |
| The benchmarks of `lab/load` | As strict. With stand-ins they write the founding into the ledger themselves, so they do not test `cluster create`. Their stand-ins say that they never had a frame |
| The known case of bug 213 | The same demand, and it still fails as expected |
| NoNewerRunIsEvictedWhileTheOldestAwaitsTheTape (unchanged) | It shows less than its name: run 2 never leaves the archive's disk, so it could not be evicted in any case. With run 2 proven, it was evicted first, as docs/archive.md allows |
| 802 as a limit | **Accepted, as a conflict of promises.** The two histories are alike, refusing costs a frame, and every bounded wait is outlasted. Waiting for the run's end would end it, but then later frames would confirm no gap, and `settled_prefix` would stop at a real loss for the rest of the run, both against the manual. The twenty seconds are no argument: they are a least wait, and a longer one keeps that promise |
| 3421 as a limit | **Not accepted.** For results the author offers no proof. For outputs it misses one wait: the owner's quota could come back at once, while the bytes stay until an admin's warrant. That is not small, and was not built. It stays a bug |
| 6060 as a limit | **Not accepted** as a whole. The proof holds only for a client that reaches no honest keeper. The mend for the others needs three clients, and was not built. It stays a bug |

## The path of the bytes

A tester who wrote none of them read the changed tests of the TLS records, the buffer's memory and the hand-over, and the one new limit. One demand had been dropped without need, and is restored.

| Test or limit | Change | Verdict |
|---|---|---|
| `batch.TestRecordsShareCallsAndMemoryGoesBack` | Allows 8 reads for 64 records, for 5 | Looser, and accepted. The three further reads are the 64 KiB before reading ahead begins. It counts system calls, and guards no promise. Its demands on writes and idle memory stand |
| `batch.TestMemoryIsBoundedAndOutlivesNoConnection` | Its set-up reads 64 KiB and writes a byte | As strict: the same bound is reached, and all memory must come back |
| `buffer.TestAHeadOutlastsTheWriterWhoseMemoryItBorrows` | Lost its `HalfReader` | Stricter for whole reads, but it no longer filled a chunk by several, as a socket does. **Restored:** one upload now comes in each way |
| `parity`'s tests and benchmark, and `store`'s `dropsParity` | Pass `Encode` its new argument | As strict |
| `handover`'s helper `random` | Fills a buffer by `Pool.Read` | As strict |
| `test_the_binaries_are_static` | Also demands the tag `openssl` | Stricter |
| Limit: beyond 256 MiB of uploads, one with `until=copied` gets 500 if the disk fails under it | Widens row Y15 | Not acceptable as it was: under a quota every repeat failed too, and the frame was lost (bug 6520). Accepted with the mend, since the repeat is always kept in memory and relayed. Its sender is not refused and keeps the frame, and the cost is one more upload |

## Programs, placing and the verdict

A second reader compared the tests that the work on programs and on the verdict replaced with their successors, and judged the proposed limits. No demand was dropped without need, and five of the six limits are accepted.

| Test or limit | Verdict |
|---|---|
| `TestUpReleasesOnlyTheProgramThatItDeclares` | As strict. The release that it demanded was bug 6220. One successor keeps the output's check after an `apply`, and the other that the remaining programs stay held |
| lab/known/admitted/up_releases_an_old_program.py | Rightly retired. On a real directory of 8af883bb the program stayed held at two starts |
| `TestAModuleBesideALinkedScriptIsPartOfItsBuild` | Stricter: three ways to reach the script, and a skip became a failure. For a link it now demands a refusal, which is loud |
| `TestEveryFailedSeekInTheOutputIsNoticed` | Stricter. Its line is in `TestASeekInTheOutputFailsTheTask`, and must fail for the seek |
| `TestAFailedProcessSubstitutionFailsItsTask` | Stricter: the same case and more, with sound lines that must pass |
| `TestUpDeclaresTheFilesThatItsArgumentsName` | As strict: exact lists, now with modules |
| The wide pass's test (bug 4081) | Stricter: 300 results beside the live run, whose results must take at most 3 s, in place of one after it |
| `TestProcessingThatIsTooSlowIsSeenFromItsTrend` | As strict: still an exact list, with one more warning that is true there |
| Limit 3182 | Accepted. To refuse is to refuse every program that connects, and no later event shows the stop |
| Limit 213 | Accepted. The keeper sees the same for a bad frame, which must get its result, so it can neither refuse nor wait for ever. The result says `failed`, and is not a wrong `ok` |
| Limit 6103 | Accepted. A seed and a counter look alike, to refuse is to refuse compiled code in a shared program, and the task has ended |
| Limit 6104 | Accepted. A pool's thread never ends, and every Go program has such threads |
| Limit 6381 | Accepted, given that standard output is a pipe. Python makes the same call, and nothing later shows where the -1 went. 8af883bb gave a file, so the upgrade's comparison with `try` matters here |
| Limit 6380 | **Not accepted: it is an open bug.** The proof covers questions about the machine, but not a stage that has read the frame from standard input, which the worker could tell apart. Case: `TestAFailedStageThatHasReadTheFrameFailsItsTask` |

## The keeper's snapshots

A second reader compared the tests that changed with the keeper's snapshots with those of 16261beb. All that remain are as strict, and no demand had to be restored.

| Test | Verdict |
|---|---|
| The planted bug "a catalog ends at its first gap" | As strict. It is the same fault on the line's new text, with the same promise and outage. Played with `-full`, seed 0 breaks promise 3, and the same setup without the bug breaks nothing. The search by random schedules was not played |
| ASlowSummaryIsPacedAndNeverStale | As strict. It fails if an old summary is served, and if the pacing is taken out |
| AStoreThatKnowsNoDigestsIsComparedByItsLists | Rightly retired with its feature. Its other demand, that a store's error is not taken for agreement, has no unit test now. The code returns every error |
| The catalog's scenes, with `checkSnapshots` | Stricter. If the view stops copying a shared series, 68 tests fail |
| The tests of `lineage`, `monitor` and `tasks` | Only their way to the view has changed. The chain's tests no longer tell the judge of a change by hand, so they now cover its queue |
| BenchmarkYear | The same checks of its answers. Its runs have ledger records from the start, so it no longer times their migration, and its times are not comparable with earlier ones. Its set-up repeats a write that the ledger drops |

## Short uplinks and backfill

A second reader compared the tests that changed with the rules for slow machines with those of 16261beb, and played the simulation's on both builds. One excuse was too wide and has been narrowed, and one replaced test had guarded against what is now bug 6581.

| Test | Verdict |
|---|---|
| `TestShortUplinksKeepUpBesideBusyAndSlowStores`, loosened by its author | Worth having. On the old rules both stories fail at the test's seed: a median of 21 s, and 8 refusals with 9.8 s. With two more seeds each, five of six plays fail there, and none of six now. The dropped limits cannot come back: one sound play had a p99 of 28 s and a link use of 0.76. It no longer guards those two figures |
| The expected failure of `TestSlowDisks/seed/24` | **Less strict,** since the seed passed before. It covers one seed and one violation, which is bug 1637's: 7 of 49 timings have it, against 5. But it excused late refusals for an hour, and now does for 20 s. That count also hid a regression: 17 timings refuse a frame, against 5, which is [bug 6581](bugs/bug-6581-crawling-disks-seem-a-short-uplink.md) |
| `TestFullStoresEndTheSendingOnceOnlyIfTheyAreLateWithTheirOwnCopies` and its two successors | As strict about the new rule, by reading. The rule itself is weaker: one site's full stores no longer end the sending once, which is a cause of bug 6581 |
| `TestOthersUnsteadyQueueDoesNotCloseTheWindow` | Stricter, by reading: a skip became a failure, with the same delays and limit. The model tells the ping exactly which delay is on the way out, so drifting clocks are not tested |
| `TestBusyStoresDoNotTakeSlowConnectionsForQuick` | The same limit, by reading. A helper's formula is now written out |
| `TestSlowMachines` | Stricter: the excuse for bug 3063 is gone |

## A change that had no second reader

`TestAFrameOnTheScratchDiskFailsNoProgramThatWantsItsRoom` failed once, with the race detector at a load of about 200: its transfer stalled. The stand-in store made and hashed 256 MiB inside each request, which we take for the cause. It now does so beforehand, and the demands are the same.

## Two tests that now wait for a verdict

A second reader compared these with those before cc9bac75, by reading. No fault was planted.

| Test | Verdict |
|---|---|
| `test_a_store_that_is_mostly_stopped_is_named` | The same words are demanded of `limits()` and of `status --machines`, and the stalls are the same. It no longer demands that the command names the store as soon as one keeper has, but within 120 s of further stalls. The old demand was wrong, since each keeper counts its own samples |
| `TestPausingResumingAndCancelling` | The same exit code and words, and the headline is still judged in the very answer that names the pause. **Less strict about time:** the warning had to be there some 3 s after the pause, and now within 3 minutes. It still fails if the warning never comes |

The second of these changes has since had [a second reader](#a-second-reading-before-020):

| Test | Change |
|---|---|
| `TestAFailedStageThatHasReadTheFrameFailsItsTask` | **Less strict, with its rule.** Three lines in which the frame comes through a pipe no longer fail their task, and an expected failure stands for them. Six ordinary lines must now pass. See [bug 6380](bugs/bug-6380-a-stage-that-is-read-back.md) |
| `TestAttributesReachProgramsAndReaders` | It waits for `verify`, `where` and two `get`s, with the same demands. `wait` does not say that outputs are at both sites or that every keeper calls the run settled, and `where` gives a store only a second |

## Planted bugs, after batches

| Test | Verdict |
|---|---|
| The planted bug "a disk does not sync a copy's bytes" | As strict, by a second reader. The one sync has become two, for large and for packed copies, and both are taken out. Seed 0 catches it. It does not show that each would be caught alone: for the packed one, four tests of `disk` do |
| The planted bug "a keeper commits an output that is on one machine" | The same edit at its new place, by a second reader, and seed 0 catches it. It does not touch outputs that are deposited |
| The sabotage "outputs that stay at one site" | As strict, by a second reader. Its pattern no longer matched. It now stops both the far copy and the far deposit, demands the same violation, and was caught in one play |

## Outputs by the batch

A second reader compared `checkSmallOutputs` in lab/e2e/small_test.go with its form before 05078205. The calls that it tested have gone, so it had to be rewritten. **It was less strict in three ways,** and each demand has been restored.

| The old demand | Verdict |
|---|---|
| A worker cannot store a raw frame inside a message | As strict. A worker may not deposit at all, and a keeper's raw frame is refused |
| Bytes that change on their way through a keeper are refused, a repeat does no harm, and the other site serves the right bytes | As strict. It now also checks that the changed bytes are not kept |
| The other site describes the copy as it was sent | Dropped, and restored for the size and the Adler-32 |
| A worker's bytes that are not as described are refused | Dropped. That check has moved to the keeper, where no test reached it. `TestAKeeperChecksTheOutputThatAReportCarries` does, and fails if the check of the checksum, the size or the bound is taken out |
| A lease gives one small output | Dropped, and restored in the same test: a second report with other bytes does not change the result |

## An edit that came too late

`TestAProgramEditedInMidRunStallsItsPass` failed once on crowded cores, because all 60 frames had their results before the test had edited the program. Its last ten frames are now sent after the edit. Its demands are the same.

## Two stories that name the buffer

`TestARepeatRescuesAFrameThatIsNowhere` and `TestAnEmptiedSiteLearnsWhatIsSavedFromABufferThatHasRestarted` waited until a frame's story no longer had the buffer's name anywhere. A story's stages now name it as a copy's source. Both tests now wait until it has no copy, which is what they meant. [A second reader](#a-second-reading-before-020) agrees.

## A second reading before 0.2.0

A second reader compared these with their earlier forms. Three were less strict than they had to be, and those demands are restored.

| Test | Verdict |
|---|---|
| test_batches.py, in place of test_sender_window.py | Agreed for batches, whose bounds are exact. **It had dropped the bound on requests under way:** a sender with one connection too many passed the whole file. `test_as_many_requests_are_under_way_as_the_sender_has_connections` restores it, and catches that |
| `TestAFileThatComesBetweenTasksIsNotTheNextFrames`, removed | Agreed. Each task has a directory of its own, and a file in the fixed one fails the task whenever it came. `TestNoLateFileIsTheNextFrames` demands that the next frame has no such file |
| The waits in test_limits.py and `TestPausingResumingAndCancelling` | Agreed. They demand the same words while the cause lasts. Each keeper reaches its verdict in its own time, so the first answer cannot be judged |
| `TestASiteIsStoppedForMaintenanceWithNoAlarm` | **Less strict without need.** Corbel's one keeper takes the new map before it answers. The test still repeats a request that fails, but judges the first answer again |
| `TestAttributesReachProgramsAndReaders` | Agreed for `verify` and `where`. **A `get` that exited 0 with a wrong note was repeated,** and now fails the test |
| `hasLeftItsBuffer` | Agreed, and a little stricter: it covers every buffer, and the second test no longer takes an error for a story |
| `TestAFileKeepsItsNameOrTheAttributesBesideIt` | Agreed. It had demanded a spoiled name, and now demands none, with a warning for just those files. It fails without the change |
| `TestAFollowerOfEventsOutlastsADarkSiteAndAnOutageOfTheLedger` | Agreed, and stricter by two events. The one changed count follows from the late frame |
| Three kept schedules | Agreed. Each lost only the key `"SparesLedger":false` |

Of the Go tests of 8af883bb, 139 are gone. Most are named above, or in [declared directories](declared-directories.md#retired-tests). These were judged only as groups, so here are their names. The rows on senders, extents and the founding were matched by name alone.

| Gone, without `Test` | Successor, or the feature that went |
|---|---|
| ADisastersSurvivorIsJoinedOnRequest, MachinesThatHoldNothingJoinASurvivorUnasked, ASurvivorIsBelievedOnlyOnceTheEmptyMachinesAreStamped, AJoinCallsNoSoundStoreSilent | `--join` went. `TestEmptyMachinesJoinADisastersSurvivorUnasked` |
| ALongGapIsLostOnceItsStreamHasGoneOnBehindIt, AnOvertakenFrameIsWaitedForWhileItsRunIsOpen, NothingIsLostBetweenStraysWhileTheirStreamComesOn, ALoneFrameCondemnsAGapOnlyWhenTasksCanWaitNoLonger | `TestAGapIsLostTwentySecondsAfterTwentyLaterFrames`, `TestALongGapTakesMoreFramesToConfirm`, `TestAPauseConfirmsNoGap` |
| ABufferSaysWhichQueuedRunsItFoundOpen, ADiskThatWasLostBeforeARunCostsItNothing, AJoinedStreamsEdgesAreInDoubt..., AKeeperThatNeverKnewABuffersLostDisk..., AnAddedStreamHasLostNothingFromBeforeItExisted, AnEmptyDiskAloneMarksNoRun..., AnEmptyDiskMarksAQueuedRun..., OnlyABufferThatRemembersSays... | Edges are no longer inferred. `TestAStreamThatJoinsOwesEveryFrameUntilItHasAnExtent`, `TestAnAddedStreamOwesEveryFrameUntilItHasAnExtent` |
| FurtherNamesShowWhichNumberCounts, OnlyAPlainNumberIsAFrames | Numbers are no longer guessed. `TestOnlyNamesThatMatchThePatternAreFrames` |
| OneDeadBufferHoldsNothingUp | `TestPassesAndBundlesGoOnWithoutADeadBufferAndAreRedone`, `TestAFrameThatWasNeverSentIsDeniedBesideADeadBuffer` |
| ALateFileIsNotTheNextFrames, AResidentProgramMayStayInItsOutputDirectory | The fixed directory went. `TestNoLateFileIsTheNextFrames`, `TestAResidentTaskThatWritesToTheFixedDirectoryFails` |
| AProgramThatReadsAheadCannotShiftItsAnswers | An answer must name its attempt. `TestAResidentProgramsAnswersCannotShift` |
| ASetupRunsOnceForEachOfItsSettings, ATaskHasTheFilesOfItsOwnSetup, OnlyAddedLinesAreNoReplacement | A process has one setup. `TestAProcessRunsOneSetupOnly`, `TestSetupsThatRunAtOnceKeepTheirOwnFiles`, `TestASetupThatFailsIsTriedAgainAndOnlyAFewProcessesAreKept` |
| AStoppedTaskOfASharedGoProgramEndsBeforeItsNeighbour, ATaskThatWaitedForItsProgramToLoadHasLongerToEnd | `TestATaskOfASharedGoProgramEndsAtItsTimeout`, `TestTheTimeoutDoesNotCountLoading` |
| TwoVersionsOfAModuleAreTwoBuilds, WhichCommandsAreDoubted, AProgramWhoseLogIsTakenForAScriptStillGivesOutputs | A build goes by what is declared. `TestWhichFilesMakeABuild`, `TestAProgramWhoseCodeCouldChangeUnseenIsRefused` |

The same reader judged the limits. 1366 and 3565 are accepted, and **503 is not**. Bugs 401, 404, 405 and 853 are open, and no limits. Each bug's file has the reasons.
Every other limit among the known issues has an acceptance above: 110, 213, 701, 703, 802, 869, 913, 1480, 3182, 6103, 6104 and 6381.

## One timing of a longer route

`TestLinksWhoseRouteGrowsLonger` was less strict with seed 0 until [bug 6830](bugs/bug-6830-frames-at-the-end-of-a-cut.md) was mended. It is now as it was before.

## One worker in a verdict

The case "all networks" of `TestTheKeepersNameWhatLimitsTheCluster` was less strict by one name until [bug 6831](bugs/bug-6831-a-sound-worker-is-called-slow.md) was mended. It is now as it was before.

## Bounds on the simulation's excuses

All of these are stricter, by [a second reader](#the-second-reading-of-those-bounds-and-of-cis-steps). Each bound leaves room above the worst that three draws of the timings showed, so that a new draw does not fail by chance.

| Test | Its excuse was | It is now |
|---|---|---|
| `TestMachinesWithLittleToSpareKeepThePromises` | Any of 30 schedules may be late (3061) | At most 8. We saw 2 or 3 |
| `TestSlowMachines` | Any of 60 may be late (3061) | At most 3. We saw none, which is too little to call it mended |
| `TestNeedlessCopiesFillABufferOnCrawlingDisks` | All 48 timings may refuse frames for an hour (1637) | At most 12, for 30 s. We saw 2 or 3, for 13 s |
| `TestCrawlingDisksAreNotTakenForAShortUplink` | An hour (1637) | 30 s |
| `TestABackfillThatBeganInASagYieldsToLiveFrames` | Any transit (4062) | A minute |
| `TestABusyWorkerGetsTheFramesThatOnlyAnotherKeeperReaches` | Any wait (832) | Two minutes. It is 83 s, since the faults end after 85 |
| `TestOutputsThatASiteIsOwedAreNotMadeAgain` | Any number of attempts (971) | One more for each frame |

The excuses of 3063 (one schedule, a minute), 3145 (one case, a minute) and 1758 (two tests, whose pass must finish after the run) already had bounds. Those bugs are open, so they stay.

**The first workload of `TestLargeFramesAreRebuiltFromTheirParity` cannot be reliable on real processes.** Under the race detector on five busy cores, frames sent in turn came a second apart, and the stores used 1.25 times their bytes.
On one busy core they came up to 4.5 s apart, and used 1.74, where the test allows 1.8. A frame waits only five seconds for a group, so a slower machine rightly makes copies.
`TestLargeFramesThatComeInTurnShareAParity` plays that workload in the simulation, with the same bound and the loss of a store. Thirty seeds used 1.27 to 1.66.

### The second reading of those bounds, and of CI's steps

**Each bound of 0e66742b is stricter.** No seed, workload or demand was changed, and all that used to fail still does. The count is judged in the parent's cleanup, which runs after its parallel subtests.
One play of these tests with `-full` at b4ab1b17 passed:

| Excuse | Seen | Bound |
|---|---|---|
| 3061, with little to spare | 1 of 30 | 8 |
| 3061, on slow machines | 1 of 60, so it is not mended | 3 |
| 1637 | 4 of 48, for up to 13.5 s | 12, for 30 s |
| 4062 | 16 s | A minute |
| 832 | 83 s | Two minutes |
| 971 | It did not show | One more attempt for each frame |

The bounds catch a bug that gets several times worse, and not one that gets a little worse. The refusals of seed 24 (3063) are outside the count of eight.

**7e567fae only adds a test, and does not wholly give the first workload back.** It works out the bytes used from the simulation's figures, and so tries no real disk. The test on real processes stays beside it, with its frames sent at once.

**After 705bf59d and 87caff87, CI still plays every test that it played.** The step `packages` now leaves out lab/sim, and no other package, not even those below it. The step `simulation` runs that package with no filter, `-full` only adds tests and seeds, and `scripts/lanes` fails if a step was not played.
One thing is lost: lab/sim's own test code no longer runs under the race detector. The roles never did there, since the player is built without it. 87caff87 narrows only `quick`, which CI does not use.

## The independent check before 0.2.0

These changes to lab/verification have had [a second reader](#the-last-second-reading). [Its journal](verification.md#the-runs-for-release-020) has the runs.

| Check | Change | Why | As strict? |
|---|---|---|---|
| `worker-commits` | The rogue worker's reports have two more fields, and it says that it has loaded the run's program | Keepers refused its reports as malformed and leased it nothing, so 246 cases failed with nothing tried | Stricter. Each forgery is also made with the output inside the report, and an honest report of that kind must be committed |
| `new-members` | The keepers are also restarted before `ledger recover` | [Bug 6980](bugs/bug-6980-a-restore-into-new-members.md), which changed the manual's steps | Every demand stays. **It no longer shows that running keepers restore into mostly new members,** which they cannot. `TestGrowingAndRestoringTheLedger` shows it for added ones |
| `bad-disks`, in one act of `relay` | While both buffers' disks and a store's are failed, a saved frame from before that is excused, if every keeper lists it as missing and `unknown` | Both copies of a pinned frame can be on those disks, in two locations, and the manual has it `unknown` then ([bug 708](bugs/bug-708-four-cases-never-traced.md)). It did not fail in these runs | **Looser, in that case alone.** The frame must stay saved, and is demanded once the disks are back. `TestASavedFrameIsExcusedOnlyIfNoKeeperKnowsOfACopy` bounds it |
| `parity` | Twelve more frames, which have attributes | To check attributes through a rebuilding | Stricter |
| `4-paused` | The load repeats a pause or a resumption that gets 428, with the version in that answer | Since aa93a31c every pause but the first got 428, so the check judged one pause a part. If an early pause had got 503, a resumption got 428 for ever and the part hung, as `repair` did once | Stricter: there is a pause every 12 s again. `tasks` keeps its one pause, and no longer sends the refused ones |

## The last second reading

A second reader compared these with their forms at c857a431, by reading alone. Nothing was run, and no test was changed. **Three are less strict than they need be,** and one outside script no longer reaches its bug.

| Check in lab/verification | Verdict |
|---|---|
| `4-paused` | Agreed, and stricter. The judge is unchanged, and the repeat after a 428 lies within the request's recorded span |
| `worker-commits` | Agreed, and stricter. Both kinds of honest report must be committed, so the forgeries cannot pass by being malformed. With the one running lease, the carried forgery now comes first, so the older kind may meet a lease that has ended |
| `new-members` | Agreed for the manual's new order of steps, which the changelog has. Every demand stays, and frames must be saved after the keepers' restart. It follows a changed procedure, and does not show that bug 6980's cause is gone |
| `bad-disks` | The old demand was wrong, since that act fails disks in two locations. The excuse holds in that act alone, and the frame is demanded once the disks are back, so no loss can pass. **It is wider than it need be:** it goes by the keepers' own word, and covers even a frame that both sites had before the fault |
| `parity` | Agreed, and stricter. The old frames and demands stay |

| Outside script | Verdict |
|---|---|
| 205, the chain of a pass in conflict | Agreed that the old set-up cannot be had, since a lone site now refuses that opening. **It is not as strict.** After a refusal it ends before the bug's own demand, which is that a calibration made of a stalled prompt pass is not whole. Such a stall still arises when both sites open a run without the ledger, so the script should use that. The bug's four other scripts are unchanged |
| 2615 | Agreed. With three stores it is its own former control, and says nothing of two. `TestOnlyARehearsalMayBeTooSmall` demands the other half, that two are refused outside a rehearsal |
| 403 | Agreed. The large task has the same two million inputs, and the bound on a keeper's memory is the same. The prompt pass is now paused, but its results were only printed, and never judged |
| The history check's rule for joined streams | Agreed, and as exact. A stream that has offered any frame must have each unsent one `lost`, and one that has offered none must have them all `not_in_run` |

| Test of bugs 6060 and 3801 | Verdict |
|---|---|
| The repeated `wait` in `TestPausingResumingAndCancelling` | **Less strict without need.** A keeper may not answer within the second, but the command then still exits 3. The test now repeats any outcome, even an exit of 0 for a paused pass. It should demand 3 each time, and repeat only for the words |
| `test_no_token_is_sent_to_a_revoked_keeper`, in place of `TestNoTokenIsSentToARevokedKeeper` | Agreed for the command and C++, where each try is a new process. It repeats until one try sends no token, since a client rightly waits only a second. **For Python that is too loose:** a process's clients share their verdicts, so one that always sent its first token would pass at the second try. Each try should clear `shared_lookout` |
| The stand-ins in client_test.go, lookout_test.go and stand_in.py | Agreed. They answer in headers, as keepers now do, and the demands are the same |
| `TestAnAdminsMapReplacesAnyThatAKeepersKeyHasForged` | Agreed. It searches for the highest serial, where it tried one, and fails where it skipped. The replacing map must now be signed, as the manual says |
| `TestAnApplyReplacesAForgedMap`, and the expected failure `TestAKeepersKeyErasesNoResult` | Agreed. Their later changes make them stricter: they reach the ledger's real keys, and repeated applies cannot count up to the forged serial |

## A wait that must give up

The last second reader found that the repeated `wait` of `TestPausingResumingAndCancelling` would also pass over an exit of 0, and that three others could run out of time before any keeper had answered.
Those four and one more now use `timesOut`. It demands the old exit code and words, and repeats only a wait that no keeper answered. Each passed once with the race detector. It has no second reader.
