# Bugs 1752 to 1755: output files

## 1755: half a file was committed (partly mended)

A background job wrote half a file, closed it and slept, and the program exited. The worker waited only for open files,
and took a sleeping process for a daemon, so the task was `ok` with that half.

Now a task that has left files fails if any of its processes lives on after a short wait. To wait without limit would hold
a slot for ever behind a daemon. To fail every task that leaves a process would break programs that leave a daemon and no files.

So two cases stay open. A job that has made no file yet cannot be told from a daemon, and a resident or shared program may
keep helpers between tasks. `TestEveryForgottenJobIsNoticed` is expected to fail.

## 1752: `get --dir` panicked (mended)

A failed fetch ended the context and left the loop over the results. The client's retry put the context's error in place of
`errStopped`, and so the iterator yielded again. `ask` now returns `errStopped` before it looks at the context. All four of the
client's iterators go through it.

## 1753 and 1754 (open)

Both end with an error, and give no wrong bytes.

- `get --file a --dir D` stops with status 4 at the first task without that file (1753). Leave out `--file` to fetch all files.
- A name of over 235 bytes can stop `get --dir`, since the temporary name is up to 20 bytes longer (1754).
  `TestAFileWithTheLongestNameIsSaved` is expected to fail.
