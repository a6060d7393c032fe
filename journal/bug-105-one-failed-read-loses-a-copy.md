# Bug 105: one failed read condemned the last copy

**How it showed.** An independent review destroyed one site, and had one read fail once at the other while the first was refilled.
The frame was recorded as destroyed, while its bytes lay intact in `damaged/`.

**Cause.** One read decided, and nothing looked at a copy again once it was set aside. For a small copy it was worse: `damaged/` got whatever
the next read gave, and the record itself was freed.

**Fix.** Every read of a copy, a page or the log is repeated before it counts. A copy that is set aside becomes a suspect: the index keeps its
record in place, across restarts. It is read again within a second, and then after waits that double, and is taken back if it verifies. The first
tries come before keepers can call the frame destroyed. After a longer fault, the copy that returns supersedes the loss record.
An index page that could not be read is tried again in the same way.

**Tests.** `TestOneBadReadCostsNothing`, `TestCopyThatReadsRightAgainIsTakenBack` and `TestPageThatReadsRightAgainIsTakenBack` failed before the fix.

**Cost.** A key in the snapshot and three operations in the log, as part of format 3. A corrupt copy is read about 17 more times in its first day.

**Review.** An independent review read how a suspect fares in a purge, a restart, a rebuild and the freeing of room, and at a buffer. It found no fault, and played nothing new.

`scripts/known-bugs 105` shows what is left: a longer fault has the frame listed as destroyed, and it is read whole afterwards.
