# Logs and output files

## The problem

In our trial of a physicist's work, a program could not be debugged. A failure kept about 400 bytes of standard error, a shared
program kept none, and the one line that Python gave named a library's file. Files written beside the output were dropped,
and the result was `ok`.

Logs and files need all that outputs have: a second copy before the commit, repair, deletion, bundles and doubt. A plain
output must not change.

## The designs

Only the last was built. The others were weighed by reading the code that each would touch.

| Design | Why not, or why |
|---|---|
| Logs in the ledger | Every keeper mirrors it in memory, and a run has millions of results |
| A second object under a sibling key | Two puts and two copies for each task. "All or none", deciding, loss and redo would each need a rule for half of a result, and every list of streams would have to hide the sibling |
| One tar file with the output as a member | A program that merely prints a warning would have its archived outputs wrapped, and every reader of an output would need the index |
| **The output, then a tar file, then a trailer** | Stores and repair see one object, and did not change. The output is a prefix, so serving it or making a pass's file of it only limits a size. A bundle cuts the object into `N` and `N.tar` without reading it |

The result has the layout, in a column that is left out when no result has one. The trailer repeats two sizes, because a
keeper gives a long chained task its inputs' checksums only as far as time allows, so the worker must manage without the result.
An output that itself ends in the trailer's magic always gets an annex, which removes the ambiguity.

A listing comes from the stores, which know only the object's size. To look up every result would load every pack, also for
plain passes. So each stream's summary says which results may have an annex. An exact set could be as scattered as a program's
warnings, and lives in the ledger, so it is one range.

A success whose whole log is the 128 bytes that its result keeps anyway stores no annex.

## What was not obvious

- **A log differs at each attempt,** so a lost output that is made again is no longer the same object, and cannot be copied
  to its name. To let stores keep either of two checksums under a name would have touched the rule that picks winners. Instead
  the redo is a replacement, and a keeper serves the old paths from it if the output and the index of files are the same.
  The old log answers 410, and the pass still counts the object in `outputs_lost`.
- **The layout is the worker's word.** A store could check it, at a second SHA-256 of every byte. Readers check it instead, and
  a distrusted result is cleared only by the very same object. With logs that differ, it is replaced, which is the safe side.
- **A failure is committed after its attempt has ended,** so every failing attempt stores its log, as pending. If the log cannot
  be stored or copied, the failure is committed all the same and the log answers 410. A stalled pass never decides those
  copies, which would have held up a store's drain for ever, so a drain waits only for committed ones.
- **An answer can overtake standard error,** since they are two pipes. The pipe is read under the log's lock, and emptied after each answer.
- **A shared program has one standard error.** A second descriptor for each task would break programs that expect one, and a log
  in the answer would be lost in a crash. So the task's line names a file. An unset `$BUTTERFLY_OUTPUT_DIR` would lead files to
  the working directory unnoticed, so a shared process gets a path at which every write fails.
- **A background process with its standard output at `/dev/null` could not fail a task.** Once there are files, any process can.
- The keeper serves logs itself, since the dashboard cannot follow a redirect to a store.

## `max_output` bounds the whole object

At first a store took 4 MB more than `max_output`, for a log and an index, and a test was eased to match. That broke the promise
that a worker writes at most `max_output`, even with no log, and the probe `limits` found it. Declaring an annex in the upload would
not help, since a thief would declare one too. So the store's limit is exact again, and the worker shortens or drops the log to fit.
A keeper commits only what a store has taken, so it needs no check of its own. The cost is that the packing of files counts, as
does the 1 KiB annex of an output that ends in the magic, and that a full output keeps only 128 bytes of log.

## Figures

Taken on `butterfly up`, with three cores of a machine whose load average was over 200, and data in memory. Each is three runs, in ms.

| | Command | Python | curl |
|---|---|---|---|
| A log of 292 bytes | 39 to 48 | 3 to 8 | 27 to 30 |
| A log of 256 KiB, cut from 6.9 MB | 35 to 40 | 3 to 17 | 22 to 30 |
| A file of 1 kB | 41 to 57 | 7 to 18 | 33 to 36 |
| A file of 50 MB | 227 to 235 | 176 to 203 | 157 to 171 |
| A plain output of 50 MB | 210 to 224 | | |

A task that copies a 50 MB frame took 421 to 436 ms with a plain output, 443 to 851 with a log too, and 334 to 492 with a file
in place of the output. The three were run in turn. With an annex the worker hashes the bytes twice and copies them once.

A plain resident task pays 8 µs of CPU to find that it has no log and no files, of 150 to 200 µs for its exchange with the program.

## Left out

Subdirectories are refused. One file of a task cannot be named among a pass's `files`; a chained pass reads it. `verify` rereads
the whole object of a success, but not a failure's log. The manifest has no rows for files.
