# Bug 213: sound tasks were committed as failed (213 and 3401 are open)

**Bug 3401 is mended:** see [declared directories](../declared-directories.md).

An independent review found these.

| How it showed | Cause | Fix |
|---|---|---|
| A finished pass's file, or another worker, filled scratch | A task that was its process's only one was taken to be alone on the disk | It fails only if its inputs and files, by the stores' sizes, need the whole disk. Otherwise it is handed back, and idle files are removed. So is a program that finds no room for `$BUTTERFLY_OUTPUT`. A pass that keeps finding no room says `stalled` |
| A large group's task was stopped at twenty times the small groups' time, despite its `timeout` | The keeper did not know the timeout, and took all tasks to be alike | It never stops one within its timeout. Without one, a later pass's task is compared only with those of its group and length |
| A program that failed half its attempts at random had 13 of 400 frames failed | Three strikes in a row are likely then | A frame that succeeds after a strike shows that strikes may be luck. For a while after that, a frame needs twenty |

**Tests.** `TestATaskFailsForLackOfRoomOnlyIfTheDiskIsTooSmall` (it needs root), and the four in `dispatch/sound_test.go`. All failed first.

**Cost.** Beside a program that fails at random, a bad frame's result may come a quarter of `deadline` later, after up to twenty attempts.
A task that fits its disk, but never the free part of it, now stalls its pass instead of failing. So does a hung task of a later pass that has no `timeout` and no task like it.

**Review.** An independent review found that the first frames which a program fails at random still got three strikes, before any had shown that strikes may be luck. A third strike now waits 5 s for that sign,
so a bad frame's result comes that much later. `TestTheFirstVictimOfAFlakyProgramIsNotFailed` failed first. Of 200 simulated runs of 120 frames, those with a sound frame failed went from 10 to 0 where half of all attempts fail,
from 5 to 1 where a fifth do, and from 10 to 4 where four fifths do. Waiting only if other attempts had failed too, and taking a failed canary for the sign, each helped much less.

**Left.** If too few frames pass in those 5 s, three failures by chance still look just like a bad frame: 6 of 200 runs of eight frames had one, as before. Only more attempts for every bad frame could tell them apart.
A program that fails for lack of room anywhere but at `$BUTTERFLY_OUTPUT`, or whose neighbour frees the room at once, still counts as failing.

**Why no rule mends the rest.** A bad frame must get its `failed` result within the deadline, and so after some number of attempts. A program that fails at random fails a sound frame that often with a chance above zero, and the keeper sees the same in both cases.
More attempts only lower that chance, which the mend above does where there is a sign of luck. The result says `failed`, and a redo that succeeds replaces it. `scripts/known-bugs 213` shows it.

**Scratch files, mended later.** A program's scratch files now lie in [its workspace](bug-942-tasks-shared-a-directory.md), where the worker can count them. A failure on a full disk is handed back, in all three conventions,
unless the task's own files need the whole disk. `TestAProgramThatFindsNoRoomForAScratchFileIsNotFailed` was expected to fail, and now passes.
The disk is measured only when the program has failed. One that removes its own large file first, or whose neighbour does, still gets a failure.

**Room that is freed in time, mended later still.** The tracer now stops a program before it removes, empties or replaces a file. The worker measures the disk then, and before it removes a task's directory itself.
A failure is handed back if the disk was found full at any such moment of its task, unless the task's own files then took all of it. `TestAProgramThatFindsNoRoomAndCleansUpIsNotFailed` was expected to fail, and now passes. It costs one `statfs` for each such call.

**Bug 3401, partly mended.** A file that has no name, as from `tmpfile`, frees its room when it is closed. The worker now measures the disk before such a file is closed, and before a process exits or gets a deadly signal.
It counts those files as the task's own, or one that needs more than the whole disk would be handed back for ever. `TestAProgramThatFindsNoRoomForANamelessFileIsNotFailed` failed first.
That costs a stop at each `close`. Only descriptors below 1024 stop, since some programs close a million numbers in a loop.

**Left: bug 3401.** Another user frees room whenever that user likes. Only the result of each `write` would show that, or the closing of a higher descriptor, and to stop a program twice at every write was rejected for its cost.
`TestAProgramThatFindsNoRoomForAMomentIsNotFailed` is expected to fail.
