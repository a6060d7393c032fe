# Bug 2111: a worker removed another's scratch, and a task lost its files

**How it showed.** An independent test of other filesystems found it. Two workers shared `$TMPDIR` on an emulated NFS. The second removed the first's scratch as it started, and the running task was committed as `ok` with no files.

**Causes.** A directory's `flock` is known to one machine only, so a free lock did not mean a dead owner. And an output directory that had gone was read as an empty one.

**Mend.** A scratch directory's name has marks of the host and the boot that made it, and a worker removes only those that match in either. The host alone would leave the scratch of containers, whose names change. The boot alone would leave all after a reboot.
It is renamed before it is emptied, so that no task sees a part of it. A task whose workspace has gone is handed back, in every convention, and its process is replaced.

**Tests.** `TestAWorkerLeavesAnotherMachinesScratchAlone` and `TestATaskWhoseScratchIsRemovedIsHandedBack`, which failed first.
The first version went by the output directory, which was [bug 3247](bug-3247-a-program-removed-its-output-directory.md).

**Cost.** One `lstat` for each task. What a killed worker of an earlier release has left must be removed by hand.
