# Bugs 1080 and 1081: two mends broke sound programs (open in part)

**Bug 1080 has ended:** see [declared directories](../declared-directories.md).

An independent tester found both, within half an hour of the mends of [942](bug-942-tasks-shared-a-directory.md) and [864](bug-864-a-second-process-was-cut-off.md).

**1080.** We had assumed that a link reads like its file. It does for `open`, but `find calib`, `grep -r` and `tar` gave empty or wrong outputs, all `ok`.
`cp -r template $d` copied the link, and the program's `rm` then emptied the user's template.

**Mend.** Small entries are copied, and directories of few files are real even if their large files are links. A reused workspace keeps its copies.
If something was too large, the launcher mounts an overlay of `dir` on top, and covers the secrets and scratch in it again. Where Linux refuses, the mirror below remains.
`TestSmallEntriesOfDirAreRealFiles` and `TestALargeDirIsRealFilesInTheSandboxAndShowsNoSecret` failed first.

**Only reasoned about.** To run in `dir` itself until it changes fails in a directory with other jobs' logs, since nothing says who changed it. A bind mount for each entry cannot be removed or renamed, as `sed -i` needs.
An overlay keeps the names that it has looked up, so a resident program would go on reading a calibration that has been replaced.

**Cost.** With about 60 entries copied, `BenchmarkStart` took 3.0 to 3.5 ms with no sandbox and 11.9 to 14.2 ms in namespaces, in three runs on a busy machine. The release took 1 ms and 6.7 to 11.7 ms earlier. Most of the rise should be a `stat` of each copy and its source.

**1088.** The tester then gave a resident program 302 files, and its search found none. One that sets `dir` now gets real directories for up to 4,095 paths (`TestAProgramThatStartsOnceFindsHundredsOfFiles`, which failed first).
There is a bound because every path is checked for every task. That cost was not measured.

**The second mend: all of a `dir` that the program names is real, or the task is refused.** Beyond those bounds, entries had stayed links for resident, shared, unconfined and Landlock programs.

| Option | Outcome |
|---|---|
| Hard links | They need one filesystem, let writes through, and change the times by which builds are known |
| Copy on demand, when a task lists a directory or follows a link | `find calib` and `stat` only call `lstat`, which leaves no sign. Built only for programs with no `dir` |
| An overlay for resident and shared programs too | Built. We had been wrong that it must stay stale: reconfiguring a mount empties its cache of names. The launcher hands the worker the mount, which needs no privilege, and the worker does that before each task |
| A whole copy where there is no overlay | Built, up to 100,000 paths, and half of scratch over the slots. Beyond that, tasks are handed back with the cure |

An overlay cannot forget a file that is open, or one that it copied up because it was opened for writing, as SQLite does. If the source of either has changed, the process is replaced.
The worker now learns by one trial whether Linux allows the overlay, and a launcher that cannot mount it fails. Before, it went on over the links in silence. Nothing is copied below an overlay any more.

**Tests.** In large_linux_test.go, four failed first. `TestAProgramReadsFromALargeDirAsThatChanges` guards what links had got right. They replace the two tests that counted hundreds of files.

**Cost of the second mend.** `BenchmarkStart` in this repository's root, three runs of each build in turn on two cores of a busy machine: 30.9 to 32.2 ms before and 21.0 to 24.1 ms after in namespaces, and 11.2 to 13.9 against 12.7 to 15.5 ms with no sandbox.
A resident program with 6,001 files and 100 MB in `dir` found them all for frames of 50 MB, confined and not. What a large copy costs each task was not measured.

**Left by the second mend.** What lay above `dir` was links. So was a large entry where the worker was started, if the program names no `dir`, can have no overlay, and never follows that link (or scratch is `noatime`).
That directory may be `/` or a home, so it cannot be copied unasked, and to refuse it would refuse every such program, of which most read nothing there. `TestAProgramWithNoDirFindsALargeFileThatItNeverOpens` was expected to fail.

**1081.** In `reco 2> >(grep -v Warning >&2)`, grep is an orphan, and exits 1 if it passes no line. That failed every task.
Now grep's status 1 is no failure, nor is any end of a process that was seen with standard error or `/dev/null` as its standard output.
To count only orphans that outlive the first process would be a race, which `(printf half; exit 3) &` could win. A helper that fails before it has been seen still fails its task. Two more cases of `TestASecondProcessThatFailsGivesNoOutput` failed first.

**1082.** `$TMPDIR` lay deep in scratch, and Python's `multiprocessing` could not name its socket in 107 bytes. A long one is now reached through a link in `/tmp`. `TestThereIsRoomForASocketsNameInTmpdir` failed first.

**1363.** A tester started a worker in `/`, as systemd does, and gave it `ls -l >&2; cksum`. The last release gave results. After the second mend it gave none: `ls -l` reads every link, and the root's entries were never copied, so each task was handed back.
Now the root's standard directories stay links, like those above `dir`. Its other entries are copied on demand as elsewhere, which has no test, since that would have to write to `/`.
A task that has read the link to `/proc` is taken to have listed the root, and stands. If it also gives a large entry to `tar`, that sees a link. To copy all that it listed would copy the machine.
In any other directory `ls -l` and `tar` leave the same trace, so a listing beside an entry that is too large to copy is still handed back. `TestAProgramWithNoDirMayListAnEntryThatIsTooLargeToCopy` was expected to fail.

## The third mend: the worker learns of every look at a link

A link differs from its file only to a process that lists its directory, or calls `lstat` on it. We had assumed that the second leaves no sign.

| Option | Outcome |
|---|---|
| Mount the real root below the workspace, with `dir` on top | Only reasoned about. It is exact, but needs a namespace, and a program's `rm -rf /tmp/*` would reach every disk. Read-only, it breaks `>>../log` |
| Give no entry that is not copied | `os.walk`, `glob` and `find \| xargs` swallow the error, so it would spoil outputs that links get right |
| Refuse a program with no `dir` and no overlay | That is every program of a worker that a container starts in `/` |
| Run in the real directory, one task at a time | It costs all but one slot, and other workers may share that directory |
| Copy lazily, at every system call that takes a path | Only reasoned about. Every `open` and `stat` would wait for the worker |
| **Hear of `lstat`, `readlink` and `O_NOFOLLOW` as a tracer, and of listings by the access time** | Built: `watch`, and workdir/looks.go. A tester found the last two missing (bug 1521), and [a fault in our first way of hearing](bug-943-preemption-committed-short-outputs.md) |

A process that is about to inspect a stand-in is killed, and its task is repeated with a mirror or a copy. At first we let it finish. The new test then showed that `cp -r ../calib .; rm -r calib/*` emptied the user's own directory.
A large file that was only listed becomes *hollow*: it has the right size and time, and no bytes. inotify tells if it is opened. That ends 1363, and the guess about `/proc` is gone.
A listing also shows types, with no `lstat`. It sets the directory's access time, or on a `noatime` disk gives an inotify notice. Neither says who listed, and an operator's `du` would have had one more level of the machine copied each time. So once the topmost mirror has been listed, seccomp tells of that program's listings too.
Mirrors now reach up to `/`, and a relative link of the source is the same link. On a `noatime` disk seccomp also tells of writes, so that one through a stand-in is found.

**Where a program cannot be traced** (a Mac, Linux before 5.3, a machine that forbids it, a setuid helper), a process gets no stand-in. All of `dir` is copied or refused. Above it are copies of what the command names; any other path gives an error, and a listing hands the task back.

The two tests that were expected to fail now pass, as does `TestWhatLiesAboveDirIsRealFiles`.

## The fourth mend: nothing is missing above the `dir` of a program that is not watched

Such a program took a calibration for absent, used its default, and was `ok`. A lookup of a missing name leaves no sign at all.

| Option | Outcome |
|---|---|
| Refuse every such program | Few read above `dir`, and none would run in a container that forbids ptrace |
| Run it in the real `dir`, or in a copy beside that | Only reasoned about. The first brings back bug 942. The second writes into users' directories, and shows in their searches |
| Links to the real entries | Nothing can stop the process in time, so `cp -r` and `rm` could empty the source |
| **A link that leads nowhere, for each entry** | Built: workdir/above.go. To follow or read one sets its access time. The task is then repeated with a whole copy of that entry, or handed back if that is too large |

`find ../calib` only calls `lstat`. So the command, its scripts, the small texts in `dir` and each task's parameters are also searched for paths through `..`, and those are copied beforehand (workdir/mentions.go).
Where one trial shows that following a link leaves no sign, as on a `noatime` disk, the links lead to the real entries. They read rightly, but `tar` and `cp -r` see links. Nothing was tried on a Mac.

Three tests in unwatched_linux_test.go failed first. `TestAProgramThatCannotBeWatchedGetsNoLinkAndIsHeld` had asserted that a file was missing, and now asserts its size.

**What is left.** If a program computes the name of an entry of a directory above `dir`, and only ever calls `lstat` on that very entry, it sees a link. `find "$(dirname "$PWD")/calib"` does, and so finds nothing, where before it failed.
We found nothing short of tracing that tells of an `lstat`. `TestAProgramThatCannotBeWatchedMaySearchAPathThatItComputes` is expected to fail.
Of a directory that the worker may pass through but not list, any program finds only the entries that its texts name.

Under `strace`, a real cluster repeated its first task at each site, and then gave outputs of the right size for two frames of 50 MB.

## Since the program's view

[That](../the-programs-view.md) shows a traced program no stand-in at all. For an untraced one, the search of its texts now also takes a word such as `/calib` for the end of a computed path, and copies a small directory of that name above `dir`.
So `find "$(dirname "$PWD")/calib"` is right, and its test demands that.

A large directory, or a name that is in no text, is still a link to `lstat`, and the test's second case is expected to fail. An `lstat` changes nothing that the worker could read afterwards, and inotify has no notice for it.
So the only exact views are a copy of the whole machine, or the real directories, where a write through `..` is shared (bug 942).
