# Bug 213: sound tasks were committed as failed

| How it showed | Cause | Fix |
|---|---|---|
| A finished pass's file, or another worker, filled scratch | A task that was its process's only one was taken to be alone on the disk | It fails only if its inputs and files, by the stores' sizes, need the whole disk. Otherwise it is handed back, and idle files are removed. So is a program that finds no room for `$BUTTERFLY_OUTPUT`. A pass that keeps finding no room says `stalled` |
| A large group's task was stopped at twenty times the small groups' time, despite its `timeout` | The keeper did not know the timeout, and took all tasks to be alike | It never stops one within its timeout. Without one, a later pass's task is compared only with those of its group and length |
| A program that failed half its attempts at random had 13 of 400 frames failed | Three strikes in a row are likely then | A frame that succeeds after a strike shows that strikes may be luck. For a while after that, a frame needs twenty |

**Tests.** `TestATaskFailsForLackOfRoomOnlyIfTheDiskIsTooSmall` (it needs root), and the four in `dispatch/sound_test.go`. All failed first.

**Cost.** Beside a program that fails at random, a bad frame's result may come a quarter of `deadline` later, after up to twenty attempts.
A task that fits its disk, but never the free part of it, now stalls its pass instead of failing. So does a hung task of a later pass that has no `timeout` and no task like it.

**Left.** Each keeper must itself see a frame succeed after a strike, so the first frames on which a program fails at random can still get three. With half of all attempts failing, 200 seeds of the test had 8 such frames of 40,000, where 10 seeds had 45 of 2,000 before.
A program that fails for lack of room anywhere but at `$BUTTERFLY_OUTPUT`, or whose neighbour frees the room at once, still counts as failing.
