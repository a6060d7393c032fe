# Bug 1141: each crash of a resident program cost a copy of its directory (mended)

**How it showed.** poison-burst.yaml failed: a result came after 30.26 s, and the deadline is 30. We first guessed that the machine was busy. Side by side with f8cda1f, on five cores each, it failed twice more.

**The cause.** Since the mend of [bug 942](bug-942-tasks-shared-a-directory.md), each resident process got a new working directory, with up to 255 copied files. That drill crashes its program about 170 times, on a farm that is 84% busy.

**The mend.** Once a resident process and all its children are gone, its successor takes over the directory, as it already did with one process a frame. `TestTheSuccessorOfACrashedResidentProgramNeedsNoNewCopyOfItsDir` fails without that.

| Two plays each | From a crashing attempt to the worker's next, median | Worst added wait | Workers' CPU |
|---|---|---|---|
| f8cda1f | 0.14 s, 0.13 s | 23.9 s, 27.6 s | 10 s, 10 s |
| Before the mend | 0.43 s, 0.83 s | **30.1 s, 32.0 s** | 38 s, 43 s |
| After it | 0.14 s, 0.14 s | 25.8 s, 27.4 s | 18 s, 19 s |

**What is left.** The workers still use nearly twice the CPU there, probably because they look at `dir` before each task. The drill has only a few seconds to spare with either build, since each keeper tries each bad frame for itself.
A worker whose program has no `dir` also hands every task back, with the cause, if the directory in which it was started is removed.

**Later.** [The program's view](../the-programs-view.md) reuses no copy. A successor gets an overlay, or copies only what it opens, and `poison-burst` took no longer for that.
