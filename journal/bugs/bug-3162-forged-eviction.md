# Bug 3162: a keeper's key could have frames evicted to no archive

The developer who mended bug 2501 found it.

**How it showed.** A store that was sent a record with an eviction, and then the order, removed frames that no archive had.

**Cause.** Only the keeper asked the archive, and stores took the archive's address from any map.

**Mend.** [Each store asks the archive itself](../warrants.md#an-eviction-rests-on-the-archives-word), and judges a map's safeguards as a keeper does.

**Test.** `TestAStoreEvictsOnlyWhatItsOwnArchiveHas`, whose first step showed the bug.

**Cost.** For each bundle, each store with frames of it makes one HEAD request, and two more to an archive with tape. An archive that is changed by a restart, and not by `cluster apply`, needs the stores restarted with that file too.
