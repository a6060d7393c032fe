# A program declares its directory

It replaces [the program's view](the-programs-view.md), and the learning of pipes.

## The problem

The worker promised that a program behaves as it does by hand while its writes stay private. That takes an emulation of Linux. There were four kinds of view, and a tracer that rewrote the answers of `stat`, `lseek` and directory listings.
One attempt could run a program twelve times to learn its habits. The worker had grown from 2,900 lines to 11,016, eight open bugs were wrong outputs of that emulation, and each mend bred about one more.

## The decision

A task gets exactly what its program has declared, and gives what `butterfly try` gives. HTCondor, Nextflow and Bazel promise about that. [The manual](../docs/programs.md) has the contract.
Nothing in it depends on privileges, on the kernel's features, or on what the worker ran before.

| Choice | Why | Rejected |
|---|---|---|
| `dir` alone is a copy, up to 1,000 files and 100 MB | A small program needs no list | Links by default: two tasks would share a scratch file that a trial by hand had left there |
| A symbolic link that leaves a copied directory is followed | Kept, it would dangle, or share a file that nobody declared | To follow all: `readlink current` would lose a version's name |
| Links lead to resolved paths, and a task is repeated if one is replaced | A task sees one version, however a release is swapped | To check the files within a linked directory: it may have millions |
| Standard output is a pipe, and a seek after its first byte fails the task | A file loses bytes to `>/dev/stdout`, and a pipe refuses a seek, which many programs do not check | To fail any seek: many only ask whether it is a file. To stop at every `lseek`: that was bug 3964 |
| Other processes get 5 s after the first has exited and the output is closed | A daemon is named at once, and does not hold a slot until `deadline` | 1 s, as before, which failed brief jobs on a busy machine. To learn which builds leave daemons, which was bug 1755 |
| A program that cannot be traced is refused until it says `unwatched` | The worker used to stop watching by itself, and so lost 2104 and 2105 in silence | |
| The launcher resets SIGINT | A worker that was started with `&` passed on an ignored SIGINT, and so differed from `try`. The first run of the new tests showed it | |

## Figures

These are from three cores of a machine with a load above 100, so only CPU time is given. The two builds alternated.

| | 8af883bb | Now |
|---|---|---|
| CPU for `true`, with namespaces and the watch, scratch in memory (`BenchmarkStart`, 3 runs of 200) | 7.07, 6.95, 7.12 ms | 5.93, 6.03, 5.95 ms |
| CPU of the worker and `cksum` for a 10 kB frame in a whole cluster (`bench --process-each`, 2 runs of 300 frames; the new build has other changes too) | 12.6, 11.0 ms | 7.2, 7.1 ms |
| Lines of `internal/worker` without tests, after this change alone | 11,016 | 8,158, with `try` |

The aim of 7,000 lines was missed. The watch and `family` still have about 1,600, and the sandbox 950.
`try` ran ROOT with a macro, Apptainer with an unpacked image, micromamba, gcc, Java, Node and Python's `multiprocessing`, and each gave its output. No CVMFS was at hand.

## A stage that fails unseen (bug 869)

The old proof assumed that a sound program may not be failed loudly. The watch sees each exit, and where the process's standard output leads. An exit with an error now fails the task if:

- that output is a pipe which is not the parent's own, and which some process has had as its standard input. That is a pipeline's earlier stage; or
- the process ignores SIGINT and its parent does not. That is how a shell starts a job after `&`.

Excused are a process that the program has signalled or whose reader has gone, `grep` with status 1, and the stages of a shell that was started with `-o pipefail`.
My first idea was to count every process whose output is a pipe. That is also each `$(...)` and `popen`, whose parent does see the status. Then I meant to count every pipeline, but ROOT and setup scripts ask questions through pipelines, and expect some to fail.
So a pipeline whose output the program reads back is excused too. **That remains,** and so does `reco; rm scratch` in a shell without `-e`: the program was told, or chose a shell that does not tell, and its exit status is its own word. `script` closes both for its own lines.
One of our own tests had `grep -ls … | wc -l` on unreadable files, and was failed by the new rule. It now says `|| true`.

## Scratch that was full for a moment (bug 3401)

The tracer used to stop at each `close`, `unlink` and exit, to measure the disk before room was freed. It missed room that another user freed.
Now a task that fails is handed back if all that its processes wrote, by `/proc/PID/io`, would have filled the disk as that was at the task's start or at its end. The worker also measures the disk each second, and as each task ends. That passes all four old cases and the open one, with no stop.
Writes to pipes count too, so a bad frame may wait for room on a nearly full disk.

**A limit remains.** Another user may fill the disk and free it again between two measurements. The program then exits with an error on a disk that has room, exactly as it does on a bad frame.
Linux tells only the writer of ENOSPC, and the worker cannot reserve room for a program without root. To wait, or to refuse, would have to apply to every failure, and then no bad frame gets its result.
So this is a failure by chance, which is bug 213: it must recur on three workers before it is committed. The same holds for writes through a mapping, and by a shared program's forks that nobody waits for.

## A stop that nobody can see (bug 3182)

The first half is mended by a refusal. No program runs untraced unless its file says `unwatched: true`.

**The rest is a limit.** A relay such as `docker` or `srun` has its work done by another process's children, perhaps on another machine. If that work is cut short and the relay exits 0, the worker gets some bytes, a connection, and status 0.
A sound program that asks a conditions database gives it the same. To refuse the first is to refuse every program that connects to anything, and a list of relays' names would miss the next.
To wait helps only if the stop also reaches the worker, and results are held for that. No later event shows it otherwise. For an `unwatched` program the same holds by its own declaration.

## The watch's own time (bug 3964)

Stops at paths, closes and positions are gone, but a program can still stop often: 100,000 seeks to a file's start took 2.8 s, or 28 µs each.
So the watch adds up the time in which it handles each stop, 50 µs for the switches, and twice its own thread's wait for a processor. Without that last part, the new test failed on a loaded machine. A task's `timeout` is extended by that. A program that loops on such calls would never meet it. At ten times its `timeout` it is handed back, with the line that turns the watch off, and does not count as failed.
Only to repeat a slowed task, as before, would not help now that the second run has the same stops. `TestTheWatchsOwnTimeDoesNotCountTowardsTheTimeout` failed first.

## Weak sandboxes (bugs 204 and 3402)

The plan was to refuse Landlock wherever another node has data on the machine. But a worker also falls back on Landlock to keep a privately mounted disk unmountable, so that would have refused sound machines.
So Landlock now protects those directories, with the same walk that hides the secrets. Its price is that no file can be made in a directory above them, which is why it protects neither links nor other workers' scratch: those lie below `/tmp` or `$HOME`.
Namespaces left out a data directory below a disk's mount point, since a mount on it would keep the disk from being unmounted. I first refused that, and the verification's clusters did not start. Now that whole disk is read-only, which takes no new mount.
Two cases are left, and are refused unless the program has `weak_sandbox`. [The manual](../docs/security.md#the-programs-sandbox) lists them.
A program can still change the scratch files of a worker that started later or has another `$TMPDIR`, and whatever else its user can. That part of 204 is open.

## The upgrade

A program that misses an optional `../calib` gives other bytes with no error, and no rule can tell that it would. So a map without the field `declared` holds all its programs, until a signed file is applied.
It must be signed, since workers otherwise go by their own files, which the admin has not been shown. For the same reason, a worker's offers count only once it has the map that released them.
f8cda1f had no map. Its first one is held if the ledger already has results, and no keeper leases before it has a map.

My first version dropped the workers' offers of a held program. The upgrade's test showed that a pass then lost its list of `builds`. Now the offers count, and the pass only takes no worker and chooses no build.
`up -- PROGRAM` releases only the program that it has declared.

## Retired tests

Each tested a mechanism that is gone. The right column says why the wrong output that it showed is now impossible or loud.

| Tests | Why |
|---|---|
| `TestAProgramGivesWhatItGivesByHand`, `TestAnOldLandlockHidesSlurmsSocket`, `TestAnOutputInAFileHasNoBannerAndIsBounded`, `TestAnOverlayThatCannotBeMountedIsNotTheProgramsFailure`, `TestTheViewsOfAnOrdinaryUser` | Each has a successor: `TestAProgramGivesWhatTryGives`, which still compares with a run by hand, `TestViewOfAnOrdinaryUser`, `TestAnUnwatchedOutputHasNoBannerAndIsBounded`, `TestALauncherThatFailsIsNotTheProgramsFailure` and `TestAnOldLandlockIsRefusedUnderSlurm` |
| `TestAPipeMisleadsNoProgramThatFailedByChance`, `TestAProgramThatFailsOnItsFrameIsNotTriedWithAPipe`, `TestAProgramThatFailsWithAPipeGetsTheFileAgain`, `TestAProgramThatTakesOnlyAPipeGetsOne`, `TestATaskThatReadsNothingDoesNotRuleOutAPipe`, `TestOneChanceFailureGivesNoProgramAPipeForGood`, `TestTwoChanceFailuresGiveNoProgramAPipeForGood` | Standard input is what is declared, whatever has failed before (4162). `TestStandardInputIsWhatTheProgramDeclares` |
| `TestAProgramThatWritesThroughDevStdoutAsksForPositionsWithNoStop`, `TestASecondOpeningOfTheOutputLosesNothing`, `TestEveryPositionInTheOutputIsTold`, `TestEverySeekInTheOutputIsNoticed` | Standard output is always a pipe, which loses nothing to a second opening. A seek to the start after a write, or any absolute seek on descriptor 1, fails the task. Any other gets ESPIPE, as in `try`. `TestASeekInTheOutputFailsTheTask` |
| `TestATimeoutIsNoFailureIfTheWatchSlowedTheProgram` | See the watch's own time, above |
| `TestADaemonThatFailsIsReapedAndFailsNoOtherTask` | A daemon now fails its own task, and is killed with it. `TestATaskEndsWithItsLastProcess`, `TestNoProcessOutlivesItsProgram` |
| `TestATaskIsRepeatedIfItsDirectoryIsSwapped`, `TestATaskMayRemoveTheRealDirectoryInWhichItWorks`, `TestATaskStaysInTheRealDirectoryThatItRenames`, `TestEverySwapOfADirectoryIsNoticed`, `TestViewLetsAProgramRenameADirectory`, `TestViewOfAHugeDirFollowsARenameOfTheRealDirectory` | A copy is whole before the process starts, and is its own. A task is repeated if a linked entry is replaced (3405, 3972, 4167). `TestATaskKeepsItsVersionWhileItsDirIsSwapped`, `TestATaskIsRepeatedIfWhatItLinksToIsSwapped` |
| `TestACopyIsListedInItsSourcesOrder`, `TestACopyKeepsTheTimeOfChange`, `TestAResidentProgramListsACopyAsItsSourceChanges`, `TestEachViewHasTheNewestFileByItsTimeOfChange`, `TestEveryCopyIsListedInItsSourcesOrder`, `TestEveryTimeOfChangeIsKept`, `TestTwoNamesInAHugeDirStayOne`, `TestViewKeepsTwoNamesOfOneFileOne`, `TestViewListsADirectoryAlikeForEachTask`, `TestViewShowsTheRoomThatAFileTakes` | Nothing is imitated. A copy is a new file, as in `try`, and a link leads to the real one (3403, 3511, 3966). `TestViewHasExactlyWhatIsDeclared` |
| `TestAProgramReadsWhatLiesAboveItsDirAsThatChanges`, `TestAProgramThatCannotBeWatchedFindsWhatLiesAboveItsDir`, `TestAProgramThatCannotBeWatchedGetsNoLinkAndIsHeld`, `TestAProgramThatCannotBeWatchedMaySearchAPathThatItComputes`, `TestAProgramWithNoDirFindsALargeFileThatItNeverOpens`, `TestAProgramWithNoDirMayListAnEntryThatIsTooLargeToCopy`, `TestAProgramWithNoDirMayListTheRootAndUseItsDirectories`, `TestASearchFromAboveEntersDir`, `TestATaskThatReadALinkInPlaceOfAFileIsRepeatedWithTheFile`, `TestAnOperatorWhoSearchesScratchHasNoTaskRepeated`, `TestNothingIsMissingAboveDirOnADiskWithoutAccessTimes`, `TestOnlyTheTasksAreHandedBackThatNeedTooMuchFromAboveDir`, `TestStandInsAreFoundOutOnADiskWithoutAccessTimes`, `TestViewHasNoTaskRepeatedForEachFileAboveDir`, `TestViewOfNoDirTouchesOnlyWhatTheProgramUses`, `TestWhatLiesAboveDirIsRealFiles` | There are no stand-ins, and nothing above `dir` or of the worker's directory is shown (1080). An old program is held until an admin has been told so. `TestViewHasExactlyWhatIsDeclared`, and `lab/upgrade` |
| `TestACacheInSharedMemoryIsWhole`, `TestADirThatCanNeitherBeMountedNorCopiedIsRefused`, `TestALargeDirIsRealFilesInTheSandboxAndShowsNoSecret`, `TestALargeDirIsRealFilesToEveryProgram`, `TestALargeFileIsNotCopiedOnlyToBeRead`, `TestALargeFileThatIsHeldOpenIsListedAndWritten`, `TestAListingHasNoLargeFileCopied`, `TestAMiddlingDirIsLikeASmallOne`, `TestAProgramReachesASocketInALargeDir`, `TestAProgramReadsFromALargeDirAsThatChanges`, `TestAResidentProgramOutlastsANewFileInALargeDir`, `TestAResidentProgramSeesChangesThroughAnOverlayInScratch`, `TestAnUnwatchedProgramHasAnOverlayOfADirThatCannotBeCopied`, `TestViewOfAHugeDirHasNoEdge`, `TestViewOfAHugeDirKillsNoProgramMidway`, `TestViewOfAHugeDirShowsWhatATaskHasJustKeptThere`, `TestViewOfALargeDirTellsPwdFromTheRealPath`, `TestViewOfAnotherUsersHugeDirKillsNoProgramMidway` | A large `dir` is refused with the line to add, and what is linked is the real file. `TestADirThatCannotBeCopiedIsRefusedWithTheLineToAdd`, `TestNoSecretIsCopied` |
| `TestACopyThatWasReadNeverLosesItsBytes`, `TestAMoveIntoADirectoryDoesNotCopyThat`, `TestASetupHasNothingCopiedThatItDoesNotUse`, `TestATaskThatWroteThroughALinkIsRepeatedByItsOwnWorker`, `TestNoLessonKillsAProgramThatHoldsALock`, `TestTheSuccessorOfACrashedResidentProgramNeedsNoNewCopyOfItsDir`, `TestViewIsAtTheDirsOwnPathUntilTheProgramMeansAWriteToLast`, `TestViewIsSettledBeforeTheFirstRealWrite`, `TestViewKeepsALockByAnAbsolutePath`, `TestViewKeepsEveryWriteByAnAbsolutePath`, `TestViewKeepsNoWriteForTheNextTask`, `TestViewLetsAProgramMoveAFileToTmpdirAndBack`, `TestViewLetsAProgramWriteInAnotherUsersDir`, `TestViewLosesNothingToAWriteThatFails`, `TestViewSharesNoRelativeWrite` | No view changes under a process, no task is killed to get another, and nothing is copied on demand. A relative write goes to the process's own copy, and an absolute one is never redirected. `TestViewKeepsNoWriteToACopy`, `TestViewMakesALinkReadOnly`, `TestTasksDoNotShareScratchFiles` |

Three were narrowed. `TestAProgramWorksAsIfItWereNotWatched` accepts a refusal that names `unwatched` for the two calls that the watch always cuts short, and then demands the right output with that key. Its debugger is in `TestAProgramRunsUnwatchedOnlyIfItSaysSo`.
`TestAProgramWhoseToolsCannotRunInScratchIsRefused` now demands that linked tools run, where it demanded that unused copies do no harm. The table of ordinary programs lost its rows for `..` and for seeks in the output, which have tests of their own.
`lab/known/admitted/failed_stage_of_a_pipeline_is_ok.py` became `TestAHiddenFailureFailsItsTask`.
