# Bug 3507: unread files seemed to take no room

**Who found it.** An independent test of [the program's view](../the-programs-view.md).

**How it showed.** Without an overlay, `du` gave 0 for each file, so a program that picked its fullest table got another.

**Cause.** A copy is a hole until it is opened, and a directory has no entries until it is listed.

**Mend.** The tracer's correction for [bug 3184](bug-3184-a-copy-had-another-time-of-change.md) also gives the source's blocks, and a directory's size and count of links.

**Test.** `TestViewShowsTheRoomThatAFileTakes`, which failed first.

**Cost.** One more read of the program's memory for each `stat` of a copy.
