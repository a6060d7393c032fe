# Bug 204: one pass's program changed a calibration file for another (open in part)

**Other nodes' data is now protected, or the sandbox is refused:** see [declared directories](../declared-directories.md).

**How it showed.** A study ran `sed -i` on its file. The prompt pass had the same file, and 23 of 40 of its outputs were made from the edited bytes.

**Cause.** All tasks share a worker's copy, which was checked only before each task, and only by times that a tool can set back.

**Fix.** The copy's stamp, with its change time, is compared again after the program has run, as a build's is. If it differs, the attempt is handed back, whether it succeeded or failed.
Those who shared the copy are then parted: first each pass gets its own, and then each attempt of a pass that spoils that too. So the study cannot starve the prompt pass, and still gets its own results.
A path is never used twice, since a resident program may have kept what it read there.

An independent review found that root's write through a mapping, as `numpy.memmap` makes by default, changes no time on a tmpfs, and the prompt pass read the edited bytes.
A worker that runs as root now also counts a copy as changed once anything has opened it to write. `TestAProgramCannotChangeAPassesFileThroughAMapping` failed first.

**Rejected.** File modes do not bind root. A read-only mount needs namespaces, which not every worker has. A copy for every task would cost every sound pass its size each time.

**Test.** `TestAProgramCannotChangeAPassesFileForOthers`, with three kinds of edit. It failed first.

**Cost.** One `stat` for each file and task, and 20 ms for each fetch. A spoiled copy costs the attempts that were using it.

**Left.** This finds accidents. Programs on one worker run as one user, so one that sets out to can still reach into another task's directory.

`scripts/known-bugs 204` shows what is left: a study overwrites a prompt task's input, and the forged bytes are committed.

## An attempt at what is left

We tried both kinds of sandbox by hand, with a directory for each task below scratch. Nothing of it was kept.

| Tried | What happened |
|---|---|
| A mount namespace, as `nobody`, that covers the tasks' directories and binds the task's own back | It stopped the direct write. But the study then renamed the directory above scratch and built the same path anew, and the other task read the forged input |
| The same, with a sound program | Renaming a finished file from beside scratch to `$BUTTERFLY_OUTPUT` failed with `EXDEV`, since the task's directory had become a mount. That works today |
| Landlock, allowing writes only in the task's own directory | It stopped the write, but the program could no longer make a temporary file in the directory that holds scratch, which by default is `/tmp` |
| Landlock, allowing that directory too | The forgery worked again, since a rule covers all that lies below |

Three more ways were only reasoned about. A check of the inputs after the run cannot tell a forgery from a program that unpacks or removes its own input, and does not see a forged output.
Inputs without names, as `/dev/fd/N`, do not pass through most wrappers. A user for each task needs root.

So each way either leaves the hole or breaks sound programs, on a worker that is not root. A second worker of the same user on that machine would need covering too. A mend needs a container or a user for each program, which is the site's to provide.
A frame on standard input has no path: from one namespace, opening another program's pipe through `/proc` was refused.

## Mended under namespaces

With [a workspace for each process](bug-942-tasks-shared-a-directory.md), the first row of that table works. The working directory, `$TMPDIR` and the output are on one mount, so a rename between them succeeds.
The launcher covers the whole scratch directory, and binds back the workspace and the passes' files. A resident or shared process also sees the inputs of its own program's tasks.
`TestAProgramCannotReachAnotherTasksFiles` shows it, and the script that showed the bug holds.

Landlock and unconfined programs are as before. So is the scratch of a second worker of the same user, and a program can still rename a directory above scratch that its user owns.

## Neighbours are read-only

Under namespaces, the launcher now makes two more kinds of directory read-only: the data of the cluster's other nodes on this machine, and other workers' scratch.
The worker looks for those once a second, beside its own scratch and in every worker's `dir`. A data directory counts only once a node has claimed it, since its path may mean something else on this machine.
`TestViewLetsNoProgramChangeItsNeighboursFiles` and `TestAProtectedDataDiskCanBeUnmounted` failed first. Each such directory costs a process's start up to three calls of `mount`, and some that fail at once.

| Rejected | Why |
|---|---|
| To have the tracer refuse such writes | A program can have the watch given up, by hiding its memory |
| One parent for the scratch of all of a user's workers | Its name in `/tmp` would be known beforehand, so another user could take it first |
| To protect a directory within a disk that the worker does not use | That takes a mount below the disk's, which would keep the disk from being unmounted |

**Left.** That last kind of directory, the scratch of a worker that starts after the process or has another `$TMPDIR`, and all of it under Landlock. `TestAProgramCannotReachAnotherWorkersScratch` is still expected to fail.
