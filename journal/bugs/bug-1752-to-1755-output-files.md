# Bugs 1752 to 1755: output files (1755 is open)

**Superseded:** see [the later entry](../one-process-for-each-setup.md).

**Bug 1755 has ended for a process that has one task:** see [declared directories](../declared-directories.md).

## 1755: half a file was committed (partly mended)

A background job wrote half a file, closed it and slept, and the program exited. The worker waited only for open files,
and took a sleeping process for a daemon, so the task was `ok` with that half.

Now a task that has left files fails if any of its processes lives on after a short wait. To wait without limit would hold
a slot for ever behind a daemon. To fail every task that leaves a process would break programs that leave a daemon and no files.

**Resident and shared programs, mended later.** They may keep helpers between tasks, so the rule had left them out. But a pool's processes have a parent, and a shell's background job has none once that shell has gone.
The tracer sees a process lose its parent, and knows during which task. If that task has files, the job gets the same short wait, and then fails it. A wrapper's daemon is older than any task.
`TestAJobInTheBackgroundCutsNoFileShort` shows it. A task that leaves no such process pays nothing.

**A job's first file, mended later.** A one-frame task was judged to have no files as soon as its first process had ended. Its jobs now get the same short wait, and the directory is then read again. `TestABriefJobsFirstFileIsNotLost` failed first.
Once a build's job has outlasted that wait and made no file, its later tasks are spared the wait.

**Why no rule mends the rest.** Two cases stay: a job that has made no file by then, and a thread or a child that the program itself keeps. `TestEveryForgottenJobIsNoticed` is expected to fail.
Take `(sleep T; write a file) &` and the daemon `(sleep T) &`, which the manual allows and `TestASecondProcessThatFailsGivesNoOutput` demands. Until T they do the same, and T may exceed the deadline by which the second must have its result.
So a rule that passes the second passes the first. A forgotten thread and a pool's idle thread are alike in the same way. In each case the worker commits the files that a trial by hand has when the program says that it is done.

[A second reader](../proofs-read-again.md) found no sentence that allows a daemon. That of 0.1.0 is "The task lasts until every process has closed the output". By it, `monitor >/dev/null & reco` is a sound program, and to fail it would gain its users nothing.

## 1752: `get --dir` panicked (mended)

A failed fetch ended the context and left the loop over the results. The client's retry put the context's error in place of
`errStopped`, and so the iterator yielded again. `ask` now returns `errStopped` before it looks at the context. All four of the
client's iterators go through it.

## 1753 and 1754 (open)

Both end with an error, and give no wrong bytes.

- `get --file a --dir D` stops with status 4 at the first task without that file (1753). Leave out `--file` to fetch all files.
- A name of over 235 bytes can stop `get --dir`, since the temporary name is up to 20 bytes longer (1754).
  `TestAFileWithTheLongestNameIsSaved` is expected to fail.
