# Bug 2506: a worker killed an unrelated job

**How it showed.** An independent test of the limits that the journal admits found it. A resident program exited while idle, and another job of the same user got its process number. At the next task, the worker killed that job's group.

**Cause.** The group was killed when the process was next looked at, which may be long after it was reaped.

**Mend.** The first process's number is used only until that process is reaped, under the same lock. From then on the family is known by its tag, among the worker's own children.

**Test.** `TestAStrangerWithTheFirstProcessesNumberIsSpared`.

**Cost.** None.
