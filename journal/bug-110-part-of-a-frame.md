# Bug 110: part of a frame was saved as the frame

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
