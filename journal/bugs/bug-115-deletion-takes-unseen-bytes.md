# Bug 115: a deletion took saved bytes that it never saw

**How it showed.** An independent review found it. Only Corbel had frame 1 when the buffer lost its disk and took other bytes under that name. The run was deleted and purged while Corbel was down. When Corbel returned, it removed its own frame 1.

**Cause.** A deletion named frames by their numbers and one span of closing times, since a checksum for each would not fit the ledger. The first frame 1 lay within both.

**Fix.** Each copy now carries the life of the buffer that took it, and whether that life knew the name to be used ([bug 103](bug-103-slow-clock-displaces-saved-bytes.md)). Copies that agree in those and in their name have the same bytes.
A deletion lists the frames that it saw for each such intake, and takes no other copy. The survey of the machines and the check of the archive make that list by the same function.

**Tests.** `TestADeletionSparesOtherBytesUnderANameThatItSaw` and `TestADeletionNamesOnlyTheBytesThatItSaw`.

**Cost.** A deletion has one more set of ranges for each stream and life of its buffer. Older deletions are read as they are. The same bytes, sent twice and left only on a silent store, now stay as a late frame.

An independent review deleted a run while half of the nodes were of the older build. The old keepers stopped committing and said why, and every frame had its copies and its result once they were upgraded. docs/versions.md now says so.
It also read how intakes are joined and compared, and found only cases that keep too much.

**A name that is taken three times.** A buffer that relays keeps no checksums. With no keeper to ask, it gave the second and the third content of a name one intake, and so did one that took other bytes after a failed relay.
A buffer now counts how often it has taken each name, as ranges, and adds that count to its life. So no two takings of a name have one intake, and a run that is sent again whole still adds only one to a deletion.
`TestADeletionSparesOtherBytesUnderANameThatWasTakenThreeTimes` failed before. The review's script now holds, and has left lab/known.
The cost is that the same bytes, sent again after a failed relay, are two intakes. A deletion that saw only one leaves the other as a late frame.

**Frames of an earlier version.** They have no origin, so a deletion names any bytes under their names. Such a deletion is now refused while a buffer or store is silent, or has a disk out of service.
`TestFramesWithoutAnOriginAreDeletedOnlyWhileEveryDiskIsHeard` shows the rule, which was not played with a real earlier build.
A disk that is in no machine at that moment is not seen, and a deletion that an earlier version made stands as it was made.

**An independent tester** played the script that had shown this on a real cluster after the mend, and it held.

**A disk in no machine now fails closed.** No keeper can know of such a disk, and a checksum for each frame still does not fit the ledger. So a run with such frames is deleted only with `--force`,
and the refusal says what the operator vouches for. A forced deletion can still take the unseen bytes. `TestADeletionSparesAnEarlierVersionsFrameOnADiskInNoMachine` was expected to fail, and passes. It makes copies without an origin itself, and uses no earlier build.

**A forced deletion no longer takes them.** We had called that a limit, since only checksums tell two such contents apart, and they do not fit the ledger. But each machine can hold its own.
Every purge begins with a survey. A machine remembers the checksums without an origin that it then had, and removes no others. Those on a disk that returns later stay there, hidden and logged, for `salvage` or `run delete --now`.
`TestAForcedDeletionTakesNoBytesThatItNeverSaw` shows it. The cost is that a store which misses the purge of such a run needs that command too, and that the checksums stay in memory until a restart.
