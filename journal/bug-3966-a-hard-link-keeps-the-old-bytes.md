# Bug 3966: two names of one file in `dir` come apart at a write (open)

**Who found it.** An independent test of the program's view. Earlier releases have it too.

**How it shows.** `cards` and `fort.10` are one file. `echo new >cards; cat fort.10` prints the old bytes, and the result is `ok`. `TestTwoNamesOfOneFileStayOne` is expected to fail.

**Cause.** An overlay copies up only the name that is written, and the worker's own copies go by path too.

**Tried.** With `index=on`, an overlay keeps such names together. In a user namespace Linux 7.3 drops that option in silence, and the other name kept its old bytes.
