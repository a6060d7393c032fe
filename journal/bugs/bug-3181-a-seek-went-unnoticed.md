# Bug 3181: a seek in the output went unnoticed

**Who found it.** The mend of [bug 2115](bug-2115-a-frame-in-a-pipe.md) admitted it.

**How it showed.** A program went back to fill in its header, through a copy of descriptor 1 or by `/dev/stdout`, and ignored the error. Its output was `????bodyhead`, and `ok`. So was that of any such program that could not be traced.

**Cause.** Standard output was a pipe, and the tracer stopped only at seeks on descriptor 1.

**Mend.** A process gets a pipe only while every seek would be seen. The tracer stops at those on any descriptor but standard input. An untraced process gets a file, and so do the successors of one that has made a thousand seeks, which are then not stopped.
A file would lose what came before a second opening, as in `echo a; echo b >/dev/stdout`. So inotify tells of that, and the task is repeated with a pipe. At first any opening did that, and `-o /dev/stdout` with a seek stayed wrong. Now it takes two that were used.

A relative: with a file, the libraries found no outlet, so a banner joined the output, and nothing bounded the file's size. Both are now as with a pipe.

**Tests.** `TestEverySeekInTheOutputIsNoticed`, which was expected to fail, and `TestAnOutputInAFileHasNoBannerAndIsBounded`.

**Cost.** Up to a thousand more stops in a task that has a process of its own. Those that get a file need room in scratch for their output.
