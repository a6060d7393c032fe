# Bug 3963: a directory changed while `tar` only read it

**Who found it.** An independent test of the mend of bug 3407.

**How it showed.** The worker was no root, and `dir` was huge and had another group. `tar` said "file changed as we read it" in every attempt, and the pass stalled.

**Cause.** The worker puts each foreign directory in the overlay's upper layer when it is first looked up. That changes its parent's time of change and size.

**Mend.** The worker notes what the path and all above it showed before that step, and the tracer goes on showing it until something else changes them.
That alone was not enough, since the overlay marks a directory and its parent when it first finds them. So the worker makes that first lookup itself.

**Test.** Two more cases of `TestViewOfAnotherUsersHugeDirKillsNoProgramMidway`, which fail without the mend.

**Cost.** Two `lstat`s for each directory above such a path.
