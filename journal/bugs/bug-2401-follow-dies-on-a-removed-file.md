# Bug 2401: `send --follow` died when saved files were removed

**How it showed.** An independent test of the clients found it. A restarted command exited 1 at the first of 1,500 files that was gone, and did not send the next frame.

**Cause.** Only the listing allowed for a file that had gone, and not the read.

**Mend.** It notes such frames and goes on. A doubtful name, or two files with one number, no longer stops a stream either: they are not sent, with a warning at once and a failure at the end. The first try printed a note for each file, which filled a pipe that nobody read and so stopped the command.

**Test.** `TestNoRemovedOrOddFileStopsTheStream`.

**Cost.** None.
