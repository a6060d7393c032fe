# Bug 3563: while stores refused an eviction, run after run was called evicted

An independent test of [bug 3162](bug-3162-forged-eviction.md)'s mend found it.

**How it showed.** The stores had an outdated copy of the archive's `ca`. Three runs were called evicted where one would do. None could be read, and no room was freed.

**Cause.** The eviction was recorded before the stores asked the archive, and that step could now fail for good.

**Mend.** Each store with frames of the stream confirms one bundle before anything is recorded. If one cannot, `status` says why, and the run stays readable.

**Test.** `TestAStoreEvictsOnlyWhatItsOwnArchiveHas` has the store's part.

**Cost.** One more question from each store to the archive, for each stream.
