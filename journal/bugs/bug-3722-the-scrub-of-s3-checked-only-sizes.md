# Bug 3722: the scrub of an S3 archive checked only sizes

**Who found it.** An independent test of the clients.

**How it showed.** An evicted bundle got other bytes of the same size. Seven scrubs passed it. The other site's archive then lost its copy, and 4 of 8 saved frames could not be recalled.

**Cause.** S3 gives no adler32, so only the size was compared, and a scrub read nothing that had been read once. The same answer was all that `verify` and a pressed eviction had of a cold object, and all that the scrub had of outputs.
A WebDAV archive is not affected: it must give the adler32, which is compared.

**Options.** S3's documents say that an ETag follows an object's contents and not its metadata, and that it is no MD5 after an upload in parts or under SSE-KMS. So it can be remembered, and not computed.

| | |
|---|---|
| Read every object in each scrub | That is 432 TB a run each month, and cold objects would all have to be restored |
| Keep the ETags in the manifest | Its checksum is the same at both sites, and outputs have none |
| Keep a checksum of a stream's ETags in the ledger | One changed object would have its whole stream read, and outputs would need a record too |
| Keep a receipt in the archive | Chosen. It is by object, serves every kind of file, and changes no format |

**Mend.** Once an object has been read back, and has the same ETag before and after, the site writes a small file under `manifests/read/`. Its name is a hash of the path, the adler32 and the ETag, so it can be seen in any storage class.
`Judge` calls an object without its receipt `Unproven`, and `examine` reads each such one whatever else it was asked for, after a restore if need be. Pressed stores send it again instead.
An object with no ETag, or in a bucket that takes no more writes, is read each time.

**Tests.** `TestTheScrubReadsJustTheS3ObjectsThatHaveChanged` (warm, cold and outputs) and `TestPressedStoresReplaceAChangedColdObject`.

**Cost.** One more small object for each file, and one more HEAD for each check of it. What an earlier build copied to S3 is read once more, by its next scrub.
