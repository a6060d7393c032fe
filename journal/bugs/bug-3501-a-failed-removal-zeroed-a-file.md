# Bug 3501: a file read as zeros after its removal had failed

**Who found it.** An independent test of [the program's view](../the-programs-view.md).

**How it showed.** Without an overlay, `rmdir * 2>/dev/null` left the files of `dir` full of zeros, and the output was `ok`.

**Cause.** A copy that was about to be removed or emptied was not given its bytes, and the call could fail.

**Mend.** It gets them first.

**Test.** `TestViewLosesNothingToAWriteThatFails`, which failed first.

**Cost.** Without an overlay, a file of `dir` is copied even if the program only overwrites it.
