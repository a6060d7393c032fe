# Bug 6301: a Go program's thread passed for a process that its task had left

**How it showed.** `preemption.yaml` took 1,957 attempts for 1,800 results. 59 had failed because "a process that the task has started is still running", though the drill's program starts none. It came with that rule, and was never released.

**Cause.** A drill gives each node a PID namespace, and leaves it the machine's `/proc`. So the number of a new thread led to some process of the machine, often one of the kernel's, which is the first thread of its group.

**Mend.** The worker asks the kernel with `tgkill`, which goes by the worker's own namespace. Forty seconds of that scenario, without its faults, then took 480 attempts for 480 results. The scenario is its only test.

**Left.** All else that package `family` reads from `/proc` is as wrong in such a namespace, and was before. A container mounts its own `/proc`, so only `unshare --pid` without `--mount-proc` does this. The worker should refuse it, and the drills should mount one.
