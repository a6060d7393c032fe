# Bug 115: a deletion took saved bytes that it never saw

**How it showed.** Only Corbel had frame 1 when the buffer lost its disk and took other bytes under that name. The run was deleted and purged while Corbel was down. When Corbel returned, it removed its own frame 1.

**Cause.** A deletion named frames by their numbers and one span of closing times, since a checksum for each would not fit the ledger. The first frame 1 lay within both.

**Fix.** Each copy now carries the life of the buffer that took it, and whether that life knew the name to be used ([bug 103](bug-103-slow-clock-displaces-saved-bytes.md)). Copies that agree in those and in their name have the same bytes.
A deletion lists the frames that it saw for each such intake, and takes no other copy. The survey of the machines and the check of the archive make that list by the same function.

**Tests.** `TestADeletionSparesOtherBytesUnderANameThatItSaw` and `TestADeletionNamesOnlyTheBytesThatItSaw`.

**Cost.** A deletion has one more set of ranges for each stream and life of its buffer. Older deletions are read as they are. The same bytes, sent twice and left only on a silent store, now stay as a late frame.

**What is left.** Frames and deletions from before this change have no origin, and are known as before. One life of a buffer that takes a name twice more, forgetting it in between with no keeper to ask, gives those two contents one intake.
So does one that takes other bytes after it has failed to relay a frame, and has answered that with an error.

An independent review deleted a run while half of the nodes were of the older build. The old keepers stopped committing and said why, and every frame had its copies and its result once they were upgraded. docs/versions.md now says so.
It also read how intakes are joined and compared, and found only cases that keep too much.

`scripts/known-bugs 115` shows the name that is taken three times, by a buffer that relays. It does not play frames of an earlier version.
