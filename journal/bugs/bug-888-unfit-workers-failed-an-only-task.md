# Bug 888: one site's unfit workers failed a pass's only task

An independent tester found it in the mend of [bug 502](bug-502-a-task-kills-workers-without-end.md).

**How it showed.** A calibration killed Corbel's workers whatever its input, and worked at Ridgeway, whose workers were paused for a minute. It was committed as failed after 22 s.

**Cause.** A pass's only task has no success to prove a worker by, and other keepers had their turn only during the waits between trials. When deaths are quick, those are seconds.

**Fix.** The last trial of such a task waits until half of `deadline` has passed since the first death, unless its failure has been accepted. Other keepers may take it meanwhile (`triesWithoutProof`).

**Test.** `TestAPassesOnlyTaskWaitsForASiteWhoseWorkersComeLate` failed first.

**Cost.** A truly deadly only task has its result after half of `deadline`. If no fit worker comes in that time, a sound one is still failed, for the reason given in [bug 887](bug-887-a-broken-program-fails-its-frames.md).
