# Bug 905: a function that failed behind a wrapper had an empty output committed as ok

An independent review suspected it in the mend of [bug 869](bug-869-an-exit-passed-for-an-output.md), and a play with real processes showed it.

**How it showed.** A Python program was run as `sh -c 'reconstruct | cat'`. Its function raised an exception on two frames, and both results were `ok`, with no bytes. Go's `program.Serve` did the same with an error.

**Cause.** A pipeline has the status of its last command. The file at `$BUTTERFLY_UNFINISHED` would have told the worker, but both libraries removed it after a failure too.

**Fix.** They remove it only once the output is written. At first they also made it before they read the task, which was [bug 922](bug-922-the-wrong-stage-held-the-mark.md). After a failure they write a word into it.
A later `serve` in the same task takes such a file over, so `reconstruct || fallback` may still give an empty output if the fallback uses either library.

**Test.** More cases in `TestAFunctionThatNeverReturnedHasNoOutput`, which failed first.

**Cost.** `reconstruct || true` now fails the frame. To give an empty output, return one. A Go program has to be built again to gain from this.

**Left.** If the pipeline's last command writes something of its own, as `gzip` does, the task looks like one that fell back on another program. Nor is there a file if the program fails before it calls `serve`. Such a wrapper needs `set -o pipefail`.
