# The program's view of its directory

**This design is gone:** see [declared directories](declared-directories.md).

It replaces [the mirror](bugs/bug-1080-links-are-not-files.md).

## The problem

A program must give under a worker what it gives by hand in its `dir`, and its scratch files must be its own. The mirror imitates `dir` with links and copies, uses them again, and finds out afterwards whether a task could tell.
It has been mended five times. Independent tests then found that:

- a task's writes reach the next (2106) or the real directory (2114);
- times differ, so the wrong calibration is the newest (2116);
- each file above `dir` costs a restart (2323), and a hung mount that nobody uses stops all work (2331);
- the overlay for a large `dir` works only for root (2318), and its failure is blamed on the program (2316).

## The design

No view serves two processes. There are three, and a process gets the first that is possible.

1. **An overlay, mounted at `dir`'s own path.** Its parents, paths and times are the real ones. It takes a named `dir` with no mount below it, user namespaces, and the tracer.
2. **A copy in scratch, made as the process asks.** The tracer already stops a program at some calls. Here it stops at every call that takes a path, and copies that path before the call goes on. An entry gets its name when its directory is listed, its size and time when it is looked up, and its bytes when it is opened.
   Nothing is started again, and nothing is touched that the program does not use. Before a program mounts something or calls a local daemon, as for a container, a named `dir` is copied whole.
3. **A whole copy beforehand,** for a process that cannot be traced. Above `dir` it keeps the mirror's links that lead nowhere, which void a task that follows one.

**The copy defines what a write means.** One that is reached by relative steps from the first working directory is the process's own. Any other is real, and lasts.
An overlay goes by where a write lands, and so would lose one into `dir` by an absolute path, and share one through `..`. It also refuses to rename a directory, and to change what an unmapped user or group owns.
The tracer stops the process before any of these. The task is repeated with the second view, which that program then keeps for ten minutes, or a hundred times as long as the process had run.
A `dir` that cannot be copied is [an overlay within that copy](bugs/bug-3503-a-large-dir-lost-its-overlay.md).

So the tracer follows how each directory was reached, be it as a working directory or by a descriptor. That is kept for each directory, and not for each process. If it was reached in both ways, the copy decides.
A shell turns `cd ..` into an absolute path, so any write outside `dir` and scratch is in doubt too ([bug 3509](bugs/bug-3509-a-program-was-killed-holding-a-lock.md)).
A process that calls a local daemon works in scratch, as it did with the mirror: `docker -v $PWD` would see no overlay. So does one that renames a file into `$TMPDIR` or to its output, which an overlay refuses.

## Options

| Option | Outcome |
|---|---|
| Mend the mirror again | Each of its signs can be forged by an ordinary tool. `cp -a` sets the very time that means "untouched" |
| The overlay, and otherwise a whole copy for each process | Only reasoned about. Most containers have no user namespaces. They would copy all of `dir` for each frame, could not read `../lib`, and could not start in `/` |
| An overlay for programs that name no `dir` too | Only reasoned about. That directory may be a home, where `cd ~/results` and a write would be lost in silence |
| The real root mounted below the workspace, with the overlay on that | Only reasoned about. It keeps absolute paths real, but a program's `rm -rf /tmp/*` would reach every disk |
| A copy beside `dir`, so that `..` is real | Only reasoned about. It needs to write in `/opt`, and shows in other tasks' searches |
| A PID namespace for each process, against bugs 2322 and 2506 | Not built. Every task would have the same process number, so `/tmp/hits.$$` and seeds from `getpid` would collide. The family's tag finds all its processes, also where there are no namespaces |

## Trials

The scripts of 2101, 2106, 2110, 2114, 2116, 2316, 2318, 2322, 2323, 2331 and 2506 hold with it. Its tests run each view as root and as an ordinary user. No Mac, NFS or container runtime was tried.

**A wrong guess.** We took an overlay at the real path to be exact for reading. But it has a device number of its own, and git stops looking for its repository at such an edge: `git describe` failed in 4 of 4 tasks. The worker now sets `GIT_DISCOVERY_ACROSS_FILESYSTEM`.

**Another.** At first only a write's own path was asked whether it was absolute. A review found that `cd /abs/dir/results; echo >x` was then lost in silence. So were `cp x /abs/dir/results/` and `tar -C`, which open the directory and write relative to that.
A process that could not be traced got an overlay too, and lost all such writes ([bug 3185](bugs/bug-3185-an-overlay-lost-a-lasting-write.md)).

**A third.** We left a file's bytes uncopied if a call was about to remove or empty it. But such a call can fail, as in `rmdir *`, and the program then read zeros. A trial of 48 more shell lines in each view found that.

## Cost

These are milliseconds for one task in a process of its own, by `BenchmarkView`. The files have 10 kB each, and scratch is in memory. The two builds took three turns, on three cores of a very busy machine.

| Files in `dir` | The program | Mirror, in namespaces | Overlay | Mirror, unconfined | Copy as it asks |
|---|---|---|---|---|---|
| 40 | does nothing | 13 to 15 | 16 to 17 | 10 to 11 | 11 to 12 |
| 40 | lists `dir`, and reads 40 | 19 to 22 | 22 to 26 | 17 to 18 | 35 to 44 |
| 40 | starts Python | 109 to 111 | 104 to 113 | 101 to 105 | 147 to 155 |
| 4,000 | does nothing | 15 to 18 | 13 to 19 | 78 to 80 | 11 |
| 4,000 | lists `dir`, and reads 40 | 30 to 33 | 30 to 33 | 86 to 90 | 161 to 217 |
| 4,000 | starts Python | 108 to 113 | 101 to 117 | 167 to 172 | 149 to 171 |

With scratch on a busy ext4, one run of that listing of 4,000 took 646 ms. A large file that a program does more than read is copied for each process, where the mirror kept its copy. That was not timed.

The drills' program is resident, and names no `dir`. Each build played each scenario once, on four cores that other tests shared.

| Scenario | Workers' CPU, mirror | View | Worst added wait, mirror | View |
|---|---|---|---|---|
| steady | 47 s | 37 s | 2.2 s | 2.3 s |
| poison-burst, which keeps restarting its program | 10 s | 8 s | 22.4 s | 22.9 s |

The other roles took 5 to 16% less in the second plays too, so this shows no more than that the view costs no more.

## What it leaves

- **Bug 3403** is the rest of [bug 3184](bugs/bug-3184-a-copy-had-another-time-of-change.md).
- **Bug 1080** remains for a process that cannot be traced.
