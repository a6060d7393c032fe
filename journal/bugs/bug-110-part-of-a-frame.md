# Bug 110: part of a frame was saved as the frame

**Ended** by [a pattern, and the removal of `--short-last`](../send-takes-a-pattern.md).

**How it showed.** An independent review pressed Ctrl-C on a pipe into `send`, had a writer pause under `--follow`, and sent a PUT with `Content-Range`. Each time a part was saved, and the whole frame then got 409.

**The cause.** The end of a pipe, a quarter of a second without a change, and the end of a request's body were each taken for the end of a frame.

**The fix.**
- Bytes at the end of a pipe that do not fill a frame are an error, unless the user gives `--short-last`. So is a FIFO that is named as a file. With the flag, `send` waits a quarter of a second for a Ctrl-C that its writer heard first.
- `--follow` hears from inotify which names were written to, and sends those only after a rename. It also waits while a file is open for writing. No file is sent that changes while it is read.
- A PUT with `Content-Range` gets 400.

The C++ and Python senders take a whole frame from memory, and send its length and checksum, so they have no such fault. A file's upload is named by its checksum.

**The tests.** `TestTheEndOfAPipeIsAFrameOnlyOnTheUsersWord`, `TestAWritersPauseIsNotTheEndOfItsFile`, and the step "a part of a frame" in lab/e2e/input_test.go.

**The cost.** A short last frame from a pipe needs the flag, and takes a quarter of a second longer. Files that are copied straight into a followed directory are no longer sent.

**A later mend.** At first a pipe below 50 MB was still one frame if no `--frame-size` was given, and so was a FIFO. Both now need the flag, so `cat frame | butterfly send` is refused; `< frame` is not. `TestAPipeIsNoFrameUnasked` shows it.

**What is left, and why.** A pipe's reader gets the same bytes and the same end from a writer that died as from one that had no more to say. So with `--short-last` only the user's word tells them apart.
Likewise, a file that was left half written before `--follow` started, or by another machine, looks just like a short one.

**The fix made a new bug.** An independent review had two writers fill temporary files while `--follow` waited for its buffer. The kernel's queue of events overflowed, and the command
ended. The queue is now emptied all the time, and `TestAFollowerOutlastsBusyWriters` failed before that.

The pipe whose writer dies is shown by lab/known/frames/pipe_of_a_dead_writer_is_a_frame.py.

**An independent tester** reran the three scripts, which pass. A short pipe, a here-string, `/dev/stdin`, a process substitution, a FIFO under `--follow` and Ctrl-C on a FIFO each saved nothing. A file on standard input, records, and a pipe of exactly 50 MB were sent.

## What send refuses, exactly

This is the detail behind [docs/commands.md](../../docs/commands.md).

Records are numbered from `--first`. One that is cut short is an error, and is not sent. `send` [turns to a standby](../../docs/readout.md), and keeps up to 512 MiB of frames until two machines have them. While no buffer answers, it reads four more frames and then waits, for `--patience`.

A pipe ends in the same way whether its writer has finished or died. So when `send` cuts a pipe into frames, bytes at its end that do not fill a frame are an error, and are not sent.
Add `--short-last` if they are meant to be a frame. A pipe that is named as a FILE needs that flag too. With it, `send` notices Ctrl-C, but not a writer that fails,
so prefer `--records` or a file. The end of a file on standard input needs no flag.

A file that changes while it is read, or that a process has open for writing, is an error, whether it is a FILE or standard input, and nothing more of it is sent. Run the command again once it is closed,
or add `--short-last` if you know that an open file is whole. `file put` refuses such a file too, and any pipe. Only Linux tells of writers, on a local filesystem, and only to the file's owner and to root.

With `--follow`, the last number in a file's name is its frame's: `run7-000012.raw` is frame 12. So files may come in any order, and the command can be run again.
The digits of `.h5`, `.hdf5`, `.bz2` and `.lz4` do not count. A name whose last number may be another extension, as in `12.f32`, `12.uint16_le`, `12.raw.sha256`, `12.raw.1` or `run7.f12.raw`, is an error. So is one whose last number may be part of a size, as in `12.1024x1024.raw`.
**Write each file under a name that begins with a dot, or ends in `.tmp` or `.part`, and rename it when it is whole.** Those names, and names with no number, are passed over.
A file that is written under its own name is not sent, and a note says so. Nor is one that a process has open for writing, until it is closed; Linux tells that only to the file's owner and to root.
`send` cannot see how a file was written before it started, from another machine, or on another system than Linux. It sends such a file unless it sees it change.
If a file changes after it was sent, the command fails, but the frame keeps the bytes that were sent.

## A second reading of the proof

It holds. Asking the kernel how the writer exited would not help: `{ head -c 500000 frame; exit 0; }` and a writer behind `ssh` or `cat` end well with half a frame, and nothing else is seen by the reader.
A file whose writer is paused, and which the kernel will not tell of, likewise shows the same bytes and times as a short one, however long `send` waits. Taking the whole frame afterwards would change a frame that was saved and processed.
