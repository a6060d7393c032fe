# Bug 505: a task was handed back for ever

**How it showed.** An independent review found it. A program died of SIGTERM on one frame every time, and its pass said `running` for ever.

**Cause.** The worker took the signal for preemption, and an attempt that is handed back counted for nothing.

**Fix.** The worker says that a signal ended the program. A keeper excuses that three times for each frame, and then takes it for a failure. Preemption still makes no strike of it, since a strike needs the worker to stay and succeed on another frame.
A shared program that dies so now runs each of its frames alone, as after a crash, so that only the cause is blamed.
Any other reason for handing a task back says nothing against the frame. If that goes on for a quarter of `deadline` without a result, the pass says `stalled`, with the reason.
A file that is larger than scratch was mended with [bug 213](bug-213-sound-tasks-failed.md).

**Tests.** `TestAFrameWhoseProgramAlwaysDiesOfASignalFails`, `TestAProgramThatDiesOfASignalOnEveryFrameStallsItsPass`, `TestAPassWhoseTasksKeepBeingHandedBackSaysSo` and
`TestASignalThatEndsASharedProgramIsReportedOnlyForTheFrameThatCausedIt` failed first. `TestSignalsThatTakeTheWorkerTooFailNoFrame` guards the other side.

**Cost.** The text of such an attempt's error has changed. With a worker of an older build, the pass stalls and the frame does not fail.
