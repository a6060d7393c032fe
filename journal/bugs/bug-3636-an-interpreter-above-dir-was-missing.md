# Bug 3636: an interpreter above a large dir was missing

**Who found it.** An independent test of the mends of [the program's view](../the-programs-view.md).

**How it showed.** A script that began with `#!../venv/bin/python` failed every task.

**Cause.** The worker read the script's first line where, under an overlay in scratch, it sees only the empty mount point.

**Mend.** It reads it from the overlay's layers, as it does links.

**Test.** `TestAMiddlingDirIsLikeASmallOne`, which failed first.

**Cost.** None.
