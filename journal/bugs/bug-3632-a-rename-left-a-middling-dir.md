# Bug 3632: a file could not be renamed out of a dir of 5 MB

**Who found it.** An independent test of the mends of [the program's view](../the-programs-view.md).

**How it showed.** A C program ignored the `EXDEV`, and had an empty `ok` output. Under a worker that is not root it had worked before, in a copy.

**Cause.** The mend of bug 3508 gave the overlay up only below 4 MiB, and not at all once it lay in scratch.

**Mend.** The overlay is given up for any `dir` that would fit the copy's room.

**Test.** `TestAMiddlingDirIsLikeASmallOne`, which failed first.

**Cost.** A program that uses `mv` for this works in the copy too. A `dir` that cannot be copied still refuses the rename, as the manual says.
