# Bug 109: a rotten bundle passed the archive's check

**How it showed.** One bit of a bundle rotted on an XRootD server's disk. The server gave the checksum that it remembered, the run was purged, and the restore failed.

**The cause.** Only S3 archives were read back. A WebDAV archive's `Digest` was taken for the fact.

**The fix.** Every bundle that can be read without a recall from tape is read back by a store, frame by frame: all of them with `disk_only`, and otherwise those that are `DISK_AND_TAPE`. The tape is asked again afterwards.
Since more is now read, an answer that stalls for a minute fails the check, which also mends the archive's half of bug 512.

**The tests.** `TestWhatIsOnDiskIsReadBack` and `TestAnArchiveThatStallsFailsTheCheck` in internal/bundle.

**Review.** An independent review read the check for rot in a bundle's index or headers, a file that leaves the disk between two questions, and a site with no store. Each is a refusal.

**The cost.** A deletion reads all that the archive has of the run on disk, which takes hours for a full run. The store that reads gets the archive's token.
A bundle that is only on tape is still taken on the archive's word, since Butterfly may not recall it.
