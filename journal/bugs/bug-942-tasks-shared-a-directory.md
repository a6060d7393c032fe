# Bug 942: a worker's tasks shared one working directory

**How it showed.** With a fixed name for a scratch file, 46 of 48 outputs were of another frame, and all were `ok`. Batch systems give each job a directory, so many programs are written like that.

**Mend.** Each process gets a workspace in scratch, with a `$TMPDIR` and a *mirror* of `dir`: a directory of symbolic links to its entries. Two levels above it are mirrored too, for `../lib`.
The same script now finds 0 of 48 wrong. `TestTasksDoNotShareScratchFiles` failed first. It covers the three conventions, with and without the sandbox.

## A name that `dir` has already

Whoever tries a program by hand leaves its scratch file in `dir`. Every task would then write through one link. These options were reasoned about, and only the last was built.

| Option | Why not |
|---|---|
| An overlay mount | It is exact, but it needs a namespace, and refuses some directories, such as one with mounts below it. Unconfined and Landlock programs would need a second way |
| Copy `dir` for each task | By default `dir` is where the worker was started, which may be `/` or a home directory |
| Copy only small files | A scratch file is often a whole frame |
| Leave out a name that was written | An operator who updates a calibration file would make it vanish |
| Repeat a task if anything in `dir` changed | Slurm jobs start in the directory with all their logs, and each repeat writes to a log |
| **Repeat a task if an entry changed that it used** | Built. Following a link sets the link's access time, which the worker has set to 1970. Later tasks get a copy, or a deeper mirror, until 30 minutes pass with no write |

A wrong first idea was that links made at the start are enough. A resident program that opens `run12.db`, which came after its start, would have missed it. Mirrors are refreshed before each task, and while a process runs.
At first a task that wrote through a link was handed back. But a keeper tries every other worker first, so a pass's only task would have run on them all. Its own worker now runs it again.

## Cost

A vacant workspace is renamed and used again, so links are not made for each start. `BenchmarkStart` runs `true`, with a `dir` of about 40 entries and scratch in memory.
The builds took turns, on two cores of a busy machine. The new one has the mends of 864, 943, 954 and 204 too. They were not timed apart.

| ms for a start | No sandbox | Landlock | Namespaces |
|---|---|---|---|
| Before | 0.90, 0.93, 1.02 | 6.56, 6.39, 8.45 | 6.71, 11.69, 11.24 |
| After | 1.31, 1.96, 1.45 | 6.73, 9.20, 7.59 | 9.25, 11.99, 7.62 |
| After, on ext4 | 1.41 | 7.02 | 7.65 |

So a start costs about 0.5 ms more, which the noise hides in a sandbox.

**Left.** The first write through a link does change the file in `dir`. It goes unnoticed beyond the first 256 entries behind a link, above `dir`, and on a `noatime` scratch disk unless the command names the path.
A program that changes to a shared directory by its absolute path shares that. The tasks of one shared process share its directories.

## How the files of `dir` are shown

This is the detail behind [docs/programs.md](../../docs/programs.md).

If `dir` has up to 255 paths and 4 MiB, each process gets a copy. A larger one is shown by an overlay mount, which needs the `namespaces` sandbox, Linux 5.11, and no mount below `dir`. Otherwise it is copied too, and each task waits while its files are checked.
A resident or shared process sees changes to `dir` by its next task, and is replaced if it has kept an old file open for a second.
Symbolic links stand in for what lies above `dir`, and for the entries of a large directory if the program names no `dir`. A task that could tell, as `find`, `tar` and `ls` can, or that uses such an entry, is repeated with real files, and later tasks get those at once.
If the copies would be over 100,000 paths, or half of the scratch disk for all slots together, the worker hands the tasks back and says why.
A program that fails while that disk is full is handed back, unless it has filled the whole disk itself.

**Later: no relative write is shared.** [The program's view](../the-programs-view.md) has replaced the links. A write through `..`, or through a relative link, goes to the process's own copy.
An absolute link counts as the absolute path that it holds: a write through it lasts, as it does by hand, since to make it private would lose it.
`TestViewSharesNoRelativeWrite` tries six ways in each view. It replaces `TestNoRelativeWriteIsShared`, which was expected to fail.
