# Bug 2323: each file above `dir` restarted the program

**How it showed.** An independent test of ordinary programs found it. A program resolved 400 paths in `../calib`. After 90 s and 486 restarts, none of 4 frames had a result.

**Cause.** The worker killed a program at its first look at a link that stood for a file, and then replaced only that link.

**Mend.** Above an overlay lie the real directories. Without one, each path is copied while the process waits. Neither starts it again.

**Test.** `TestViewHasNoTaskRepeatedForEachFileAboveDir`.

**Cost.** See [the program's view](../the-programs-view.md).
