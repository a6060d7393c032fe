# Bug 3966: two names of one file in `dir` came apart at a write (partly mended)

**Bug 3966 has ended:** see [declared directories](../declared-directories.md).

**Who found it.** An independent test of the program's view. Earlier releases have it too.

**How it showed.** `cards` and `fort.10` were one file. `echo new >cards; cat fort.10` printed the old bytes, and the result was `ok`.

**Cause.** An overlay copies up only the name that is written, and the worker's own copies went by path too.

**Mend.** A copy joins the names of one file before the process writes to any, and at once if the process is not watched. An overlay is given up for a copy at such a write.

**Tried.** With `index=on`, an overlay keeps such names together. In a user namespace Linux 7.3 drops that option in silence, and the other name kept its old bytes.

**Test.** `TestViewKeepsTwoNamesOfOneFileOne`, which fails in each view without the mend.

**Cost.** One more `lstat` for each file that is copied. A program that writes to such a file works in a copy.

**Left.** A `dir` that is too large to copy keeps its overlay, and `TestTwoNamesInAHugeDirStayOne` is expected to fail.
In a watched copy, names that have been joined count one link too many. Until then they are two files, to `tar` and to a descriptor that is already open.
