# Bug 502: a pass's only task killed workers without end

**How it showed.** An independent review found it. A calibration of one task killed 266 workers in 170 s, while its pass said `running`. So did any program that kills its worker on every frame.

**Cause.** A death was a strike only if its worker had just succeeded in the same pass. With nothing to succeed on, the canary was the deadly task itself, and nothing bounded the canaries.

**Fix.** `dispatch/outbreak.go` has the rule. Once a frame has lost four workers and nothing in its pass has succeeded meanwhile, the pass stalls and says why. It gets one canary at a time at each keeper,
at intervals that double up to a quarter of `deadline`, and any success ends that. A pass that has worked before is first given a quarter of `deadline`.
If a pass has no success, and has only one task or its failures are accepted, the three trials need no success. They keep their full waits, in which the other keepers try the task, so one keeper's sick workers do not fail it.

**Tests.** `TestAPassesOnlyTaskThatKillsItsWorkersFails` and `TestAProgramThatKillsEveryWorkerStallsItsPassAndSparesTheFarm` failed first. `TestAPassesOnlyTaskIsNotFailedByOneKeepersSickWorkers` guards the other side.

**Cost.** After preemption so heavy that nothing succeeds, a pass may rest for as long as that lasted, up to a quarter of `deadline`, and then needs a canary.
A stalled pass still costs each keeper a worker in that time, since it must go on by itself once it is mended. Pause it to stop that.
A pass's only task fails if the program kills every worker for another reason, such as a wrong parameter. The result says that its workers died.

**Rejected.** A success in another pass could stand for the worker's soundness, but says nothing of the program with this pass's parameters. A wrong parameter would then fail every frame.
