# Bug 898: one stuck task made a shared program reload without end

**Superseded:** see [the later entry](../one-process-for-each-setup.md).

An independent tester found it in the mend of bug 875, and proposed the fix.

**How it showed.** A shared Go program took 6 s to load and 4 s a frame, with a `timeout` of 8 s. After one stuck task it had 55 timeouts in 70 s, and they did not stop. No sound frame was seen to be committed as failed.

**Cause.** A process that keeps a stopped task is replaced. The next task waited for the new process to load, was late for that alone, and so had that one replaced too.

**Fix.** A task that began before its process had ever answered has twice the time before it can have the process replaced.

**Test.** `TestATaskThatWaitedForItsProgramToLoadHasLongerToEnd` failed first. The tester's script now sees no further start and no timeout.

**Cost.** A task that is truly stuck just after a load runs on for one more `timeout`.
