# Bug 6940: a bucket with Object Lock at Amazon still got nothing

**Who found it.** A reading of the archive's code beside the protocols that it speaks. No request was made to Amazon.

**Cause.** After a 400, a store repeated its upload with `Content-MD5` ([5025](../a-copy-goes-on-proof.md#failures-that-were-never-reported)), under the address that the keeper had signed without that header.
Amazon answers such a request with 403 and `HeadersNotSigned`, as issue 543 of `aws/aws-sdk-ruby` and issue 1494 of `dandi/dandi-archive` show. Our stand-ins had no such rule.

**Mend.** The store gives the checksum to the keeper, which signs it and orders the upload again. Such a bucket costs one more call between them for each part, and other archives cost nothing.

**Test.** `TestABucketThatDemandsAChecksumIsSentOne` now refuses a checksum that is not signed.

## The rest of that reading

The Tape REST API was read in WLCG's reference document for version 1. Of S3 we found only such reports and excerpts, so its restores and uploads in parts were not checked against its own reference.

| The Tape REST API says | The code |
|---|---|
| An error is JSON, by RFC 7807 | Dropped its title and detail. The status now has them, as it has S3's |
| A file has `onDisk` or `state`, never both. Files come in any order, and their paths are cleaned | Agrees |
| `archiveinfo` may answer for only some files, and gives no locality for one that is absent | Agrees |
| Only `LOST` is final, and `UNAVAILABLE` passes | Agrees |
| A cancellation fails whole if one path is not in the request | It names one path at a time |
| A client may delete its request | It cancels and releases each file, and leaves the empty request to the server |

**Amazon's S3 client was not taken.** Its signer and its escaping are in use already, with a key from the cluster's own file, so nothing looks for credentials or a region. Keepers sign, and stores move the bytes, so the client could make only the four small calls that begin, finish and abort an upload and restore an object.
Those are about 50 lines. WebDAV needs our retries, redirects and watch for stalls in any case, and the client would add a second set. This was judged by reading, and not built.
