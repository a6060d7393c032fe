# Programs in detail

[The manual](../docs/programs.md) gives what the author of a program needs. These rare cases and thresholds buried that, so they are kept here, as they stand in 0.2.0. [Declared directories](declared-directories.md) has the reasons.

## The working directory

For a first experiment, `butterfly up --dir practice -- python3 reco.py` writes the cluster file for you. It declares the files that the arguments name and the modules that a Python script among them imports, and prints what it has declared. Anything large is linked, and the rest is copied.

- A link leads to the real file, which all tasks share. The `namespaces` sandbox makes it read-only. Without that, a write through it is real, as is any write by an absolute path. A task is repeated if that file or directory is replaced while it runs, but not if files within it are edited.
- `find`, `tar` and `cp -a` do not follow a link unasked. Write `find geometry/`, or copy what they read.
- A copy has new inodes and times of change, lists in its own order, and joins no hard links. Link what depends on those.
- Within a copied directory, a relative symbolic link that stays inside is kept. Any other is replaced by a copy of what it leads to. The worker's secrets are left out.
- To install a new version, put it beside the old, and point a symbolic link that is the `dir` at it. No task sees a mix of the two, and a changed copy is a new build. A resident or shared process is replaced when a copied file changes, or a link comes to lead elsewhere.

The working directory and `$TMPDIR` lie in the worker's *scratch* directory, which is within the worker's `dir`, or else its `$TMPDIR`. Workers on several machines may share that.
A task that fails while that disk may have been full is *handed back*, to be tried again, unless it needs more than the whole disk. So is one whose scratch directory is removed under it, and one that has an executable file in a scratch directory that is mounted `noexec`.

## Paths and inputs

A `command` whose first word has a `/` is relative to the cluster file, and any other is found in `PATH`. `BUTTERFLY_UNFINISHED` and `BUTTERFLY_PIPES` are for Butterfly's own libraries.

A program that names either of the first two gets nothing on standard input. They leave out missing inputs. None of this works for a resident or shared program.
A task fails if its pass lacks a file that the command names. In a shell the script decides that, as `script` does with `-u`. Any other variable needs a shell, as in `script: reco --gain "$BUTTERFLY_PARAM_GAIN"`, or the cluster file is refused.

Each file is verified before the program starts, and removed when it ends. The scratch disk needs room for the inputs of all the tasks that run at once.
A task that is larger than that whole disk fails on that worker. If no task fits on any worker, the pass stalls.

## When a task has succeeded

- a process is still running after those 5 s, or one that outlived its parent has failed;
- a pipeline's earlier stage, a job after `&`, or bash's `<(...)` or `>(...)` has exited with an error. Where that is harmless, write `{ COMMAND || true; }`;
- a process was killed from outside, as for lack of memory, or has crashed. A crash is excused only if that process's standard output was standard error or `/dev/null`, and the task writes no output at a path and no output files;
- the program tried to seek in its standard output, which is a pipe. To ask for the position is no failure, since most runtimes do that, but `ftell` answers -1.

The program may kill its own helpers, `reco | head` is fine, and so is a `grep` that finds nothing. Under `script`, bash judges its own pipelines, and counts those last two as failures.
**What the program itself is told is its own to check:** a command's status in a shell without `-e`, or that of a pipeline whose output it reads back, as with `$(...)` or `popen`. ROOT and setup scripts ask about the machine that way, so the worker fails such a stage only if it has read the frame, or its command names one of the task's or the program's files. What comes through a pipe does not count. `script` checks all of these in its own lines, with bash's exceptions. These hide a failure even there:

To notice a seek, the worker stops a program for about 30 µs at each seek in any file but standard input. A program that makes millions should write to `$BUTTERFLY_OUTPUT`, or be resident, since neither is stopped.

A worker refuses a program if its machine forbids tracing. It hands a task back if the program is a debugger, has a sanitizer, is 32-bit, needs a setuid helper, or keeps having a system call cut short by the watch.
Each message says to add `unwatched: true`. That accepts that the worker sees only the program's exit status and its orphans. Use `script`, and let no wrapper turn SIGTERM into status 0.
The same care is needed with a relay such as `srun` or `docker`, whose work is done out of the worker's sight. The results of both come a second later, in case the worker is about to be preempted too.

## Memory, devices and accounting

A worker's tasks may together have the `memory` of its node in the cluster file. The default is the machine's, or its cgroup's limit, as in a batch job. Set it if several workers share a machine. A program with no `memory` counts as needing none, and a pass that fits no worker stalls and says so.

On Linux the kernel enforces `memory` if the worker may make cgroups below its own, as root or under [the systemd unit](../deploy/systemd). Scratch files on a `tmpfs` then count too.
Otherwise the worker measures the task ten times a second, so a task may exceed it for a moment. Other systems do not enforce it.

The worker itself holds each output in memory, and one copy of each frame that goes to standard input. It may keep a frame's memory for 15 s, to reuse it.
A frame of 256 MiB or more waits on the scratch disk instead, if it takes at most half of the free room, and no task has found that disk full since the worker started.
If the program then fails, it may have wanted that room. So it is run once more with the frame in memory, and only that run counts.

A task runs only where that many are free, and has them to itself. It finds their IDs in `$BUTTERFLY_RESOURCE_GPU` and `$CUDA_VISIBLE_DEVICES`, separated by commas. The worker's other slots go on with other programs, for which both variables are empty.
Any other name works alike, such as `fpga` or `licence`, and sets only `$BUTTERFLY_RESOURCE_NAME`. Nothing but those variables keeps a program from another task's device.

A resident process keeps its devices between tasks, and is stopped when another program's task is given them. A shared program cannot have `needs`.
Each process of a worker has all the node's `resources`, and reads them as it starts. A batch job should pass on those that it was given: `butterfly worker --resource "gpu=$CUDA_VISIBLE_DEVICES"`.

- Only the attempt that gave the result counts. One that was preempted, repeated or outrun does not.
- The peak of each process is exact, and includes the libraries that it has mapped. What several hold together is measured once a second.
- A resident process's first task includes its loading, and each task has the process's peak so far. A shared process's time is charged to the next task that ends, so only its totals are exact, and its peak is that of its largest process.
- An `unwatched` program's peak is only sampled, so a task of under a second has none. Only Linux gives either figure.

A resident process and its children may use `memory` together. Each process of a shared program may use that much, and all of them that much for each task that the worker has slots for, and once more. Each of its tasks counts in full when the keeper looks for a worker with room.

## Slow and deadly tasks

| What happens | What Butterfly does |
|---|---|
| It takes twice as long as any recent frame, and at least 5 s | It starts a second attempt elsewhere, and the first to finish wins |
| It outlasts `deadline`, its `timeout`, and twenty times any recent frame | It kills the attempt, and counts a failure |
| Fetching its inputs and storing its output take that long | It starts again, and allows twice as long. That counts against neither the program nor the frame |
| One frame keeps killing its workers | After four deaths it holds the frame back, to see whether workers die without it too. If they die only with it, three more times, the result is `failed` |

A frame that kills its workers costs about seven of them, with all that they were doing. If its keeper has ten workers or more, its result takes eight times as long as one such attempt, plus up to a minute.
With fewer than three workers, it takes at least 25 times as long as an attempt. So give the program a `memory` limit.

## What a build covers

The ID covers:

- the command's file, unless it is a well-known interpreter such as `sh` or `python3`, and the text of its arguments;
- the names and bytes of all files that are copied into the working directory, but for `__pycache__` and `.git`;
- each file of code that is linked, or that the command names, and an interpreter's script. A file is code if it is executable, or is named like a script or a library (`.py`, `.sh`, `.so`, `.jar`, `.sif` and so on);
- the modules that a Python script imports from its own directory, if the command names that script by an absolute path.

**A program that links to a directory with code must have a `build` list.** So must one that links to a file of code with other code beside it, since Python and the loader look there. Until then its tasks are handed back, and its pass names the line to add.

What the program finds by itself is not covered: installed packages, a path or a module's name that a script computes, or a program that a wrapper finds through `PATH`, as in `[nice, reco]`. So `butterfly pass show` calls a build with no list *unverified*.

The ID then covers the list and nothing else, not even the command. So the arguments may differ between sites.

If a build's Python modules have a `__pycache__`, that may be of other versions. The worker then sets `PYTHONPYCACHEPREFIX` to a directory in scratch, so Python compiles all that it imports once for each build and worker.
With `-B` it does so for each process, and with `-E` or `-I` it ignores the variable, so remove `__pycache__` if you use those.

The ID never covers the environment, the operating system or the pass's parameters. It finds accidents: it is no signature, and a worker reports it itself.

If you replace the files in place, new passes take the release once most workers have it. To insist on it sooner, set `programs.NAME.id`. A pass that has begun keeps to its build, so do either between runs, or give the release another program's name.

## Resident and shared programs

Workers load the prompt pass's program at `run start`, or as they start during a run. So open a run a little before its first frame. A worker starts one process for each free slot, but no more than it has processors, and any others when a task needs them.
While a worker loads, the run's frames go to the workers that have loaded, if there are any. A later pass's program, and one with rolling files, is loaded by its first task.

A process is stopped after 30 minutes without a task, or when another task needs its `memory` or its devices. The program's `timeout` begins when the process has loaded, which is when it begins to read its first task.
Loading is bounded only by the cluster's `deadline`, so keep it shorter than that.

A process runs its setup once, as part of loading, and then gets only tasks with the same parameters and files. Other passes get other processes, each with a working directory of its own.
So new parameters or files cost a whole start, and the memory of another process. A worker keeps the four idle processes of a program that were used last, or twice as many as the program can have at work if that is more.

| At the answer | What happens |
|---|---|
| A file is still open for writing | The task fails after a second |
| A process that the task has started still runs | The task waits 5 s for it, and then fails. Start a lasting helper before the first task, or in the setup |
| In Python, a thread, a `multiprocessing.Process` or a future of `concurrent.futures` is unfinished | The task waits for it, as Python would before it exits. Pools may last |
| Another thread that a resident task has started still runs | If the program leaves files, the task waits a second. The thread is then taken for a pool's |

Nothing can see other work that has no file open: a goroutine, a job in an older thread or process, or the child of a shared program that does not fork for each task. Wait for those before you answer. For an `unwatched` program, wait for every process too.

- It answers two tasks in a row with an error. A fresh process tries the second again. If that fails too, the next process is allowed twice as many errors, up to 64.
- It is shared, and keeps working on a task that was stopped, as a goroutine must. A second after that task's `timeout`, the process is killed, and its other tasks are run again. With no `timeout`, it gets no more tasks after the cluster's `deadline`, and is killed when its others have ended.

- A task may leave 1,000 plain files, which count towards `max_output`, with about 1 KiB each and 2 KiB in all for packing. A subdirectory, a link or an unclosed file fails it.
- A failed result has a log too, and is committed only once that is stored, so it waits for room as an output does. A log keeps at most 256 KiB: its beginning and its end. It is cut further to fit what `max_output` leaves, at worst to the last words that the result keeps.

## Python and Go

If your function forks, only what the first process returns is the output. A fork that returns is ended with status 1.
What a library prints as it loads is no part of the output either. If a wrapper reads the script's standard output, it would be. So there a script that has written anything before `serve` fails, unless it gets a descriptor for its output alone:

What C libraries print is in the task's log. C++ or Fortran code that has buffers of its own must flush them.

A shared task is a fork, and gets this of what the script or its `setup` has made:

| Made before the task | In the task |
|---|---|
| An open file | It has a position of its own, unless it is open only for writing. A nameless temporary file is copied |
| A connection, a pipe to read, or a pool of processes | Using it fails the task, since it would get other tasks' answers. With a `ProcessPoolExecutor`, the task hangs until its `timeout`. Make it in the task, or let the program be `resident` |
| A generator of random numbers | Drawing from it fails the task, unless `serve` is told what you mean: see below |
| A thread | It does not run |

The program's `timeout` does not count the setup of a resident or shared process. If it raises, the task fails, and the next starts a new process. Go has `program.ServeWith`.

With either library, the output is what the function returns, and anything that a wrapper prints afterwards. What was printed before `Serve` is left out. If a wrapper reads standard output, as in `reco | gzip`, the task fails instead, and names the cure.
If you have pointed `os.Stdout` at another file by then, the outputs go there.
