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

**A longer fault.** The frame was still listed as `destroyed`, which says that every copy is gone, and was read whole afterwards. An independent review found that.
A node now tells keepers of the suspects and lost pages for which its device gave no bytes at the last try. While any machine lists a frame so, its loss reads `unreadable`, and `gaps` says to keep that disk.
`TestACopyIsUnreadableOnlyWhileItsBytesMayBeIntact` and `TestAFrameIsNotCalledDestroyedWhileAnUnreadCopyIsKept` show it. The review's script now holds, and has left lab/known.

We considered writing no loss record at all, as for a disk that is out of service. But one sector that is bad for good, under a buffer's only copy, would then keep a run from settling until somebody took the disk away.

It costs one more key in an inventory, and one more reason in the catalog.
A copy that reads without an error, and is wrong at every try, is still called destroyed: that is all that rot ever shows. It too is taken back if it comes to read right.

**An independent tester** played the review's script, which held, and saw `unreadable` in `gaps` at both sites. A purge still took such a copy (bug 854), and the new reason renamed a bundle (bug 855).

**The rest.** A copy whose device gave a wrong byte for a while, with no error, was still listed as `destroyed`, and was read whole afterwards.
The guess that wrong bytes mean rot was the mistake: a cable or a controller gives them too. A frame now reads `unreadable` for as long as any disk keeps a suspect of it,
unless its file is absent or too short. `TestACopyIsUnreadableForAsLongAsItIsSetAside` failed first. The cost is that true rot of a last copy reads `unreadable` until its disk or its run goes.
