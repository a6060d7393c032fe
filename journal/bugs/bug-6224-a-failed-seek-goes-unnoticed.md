# Bug 6224: some failed seeks in standard output go unnoticed

**Ended:** see [the last wrong outputs](../the-last-wrong-outputs.md).

**How it showed.** A C program opened `/dev/stdout`, wrote `head????body`, went to offset 4 without checking, and wrote `size`. Under 8af883bb its output was `headsizebody`. Now it is `head????bodysize`, and `ok`.
One that stores `ftell(stdout)` in its output stores -1, where it stored 4. `butterfly try` gives the same bytes as a worker, so the comparison that the upgrade asks for shows both. `TestEveryFailedSeekInTheOutputIsNoticed` has the first.

**Cause.** Standard output is always a pipe. The filter cannot tell where a descriptor leads, so on any but descriptor 1 it stops only at a seek to the start. To stop at every seek was bug 3964. A position is asked for by most runtimes, so that cannot fail a task.

A relative seek back on descriptor 1 was also missed. That was bug 6223, and is mended.
