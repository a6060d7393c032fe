# Bug 101: users' bytes could pass for the disk's own records

**How it showed.** An independent review left an upload unfinished whose bytes imitated records, and restarted the store. Both sites then
served those bytes in place of a saved frame. An output or a raw frame did the same when an index was rebuilt.

**Cause.** Salvage and rebuild search data files for trailers, and anybody could compute a trailer's checksum from the documents.
The check of a directory's format searched there too, so imitated bytes could also keep a store that had lost its log from starting.

**Fix.** Every header's checksum is keyed with a random secret of its disk. The secret is in the log and in two small files, and any one of
the three will do. The format is read from the start of those files, where no user's byte can lie.

**Tests.** `TestUsersBytesAreNeverTakenForRecords` failed before the fix. `TestAnyOneFileKeepsTheSecret`,
`TestDiskWithoutItsOwnSecretIsLeftAlone` and `TestFormat2IsRefusedUntouched` cover what is new.

**Cost.** The disk format is now 3. A format 2 directory is refused untouched, so an upgrade refills each store by repair. Converting in place was
considered and not tried: it must either trust the old trailers or rewrite every one. A disk that loses all three files stays out of service.
Each envelope costs one block of SHA-256, and each Open three more syncs.

**Review.** An independent review played the upgrade from the last build with format 2, twice, on a cluster that was taking frames. Every frame, result, output and loss record survived, and so did a run in its grace.
But in the usual order each store was emptied on the word of the old keepers, which have bug 106. docs/versions.md now has the keepers first, which was the second play, and the buffers between runs.
A third play followed the final steps, under which new keepers say that the sites are comparing checksums for as long as a store is old. It lost nothing either.
The review also searched the ledger's code for another scan among users' bytes, and found none.
