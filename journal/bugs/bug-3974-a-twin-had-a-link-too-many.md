# Bug 3974: after `sed -i` on one name of a file, the other had a link too many

**Who found it.** An independent test of the mend of [bug 3966](bug-3966-a-hard-link-keeps-the-old-bytes.md).

**How it showed.** `gzip` refused the other name, since it "has 1 other link".

**Cause.** A rename onto a name counted as a write to its file. So the names were joined, for which the worker keeps a link of its own.

**Mend.** Such a rename counts as a removal of the name.

**Test.** The last step of `TestViewKeepsTwoNamesOfOneFileOne`, which failed first.

**Cost.** None. The count of links after a true write or a move is part of what 3966 leaves.
