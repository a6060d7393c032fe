# Bug 4003: the scrub passes an archived file that rots under its stored checksum (open)

*What was left of this is mended in [a copy goes only on proof](../a-copy-goes-on-proof.md).*

**Who found it.** A reading of the mend of [bug 3722](bug-3722-the-scrub-of-s3-checked-only-sizes.md).

**How it showed.** An S3 object that had been read back got other bytes, and kept its ETag. The check that a scrub makes passed it, and the one that `verify` makes found it. By reading, it is the same for a WebDAV archive that only remembers an adler32.

**Cause.** A scrub compares the archive's own checksum, and reads only what has changed by that.

**Not mended.** Only a reading shows such rot. To read every warm file in each scrub is a change of one word, but it is 432 TB a run in each `scrub_period`, for ever, and S3 bills for it. `TestTheScrubReadsJustTheS3ObjectsThatHaveChanged` forbids it. Cold files would still be unread.
A sample would find an archive that spoils much, and not one rotten file.

No wrong byte is served, since a recall checks each frame. A frame is lost only if the other site's archive fails it too before that is noticed.

**Test.** `TestTheScrubFindsAnObjectThatRotsUnderItsETag` is expected to fail.
