# Bug 951: a sender's checksums were passed over

**The problem.** A buffer checked only `Butterfly-Checksum` and `Digest: adler32`. Bytes that contradicted `Content-Digest`, `Repr-Digest`, `Content-MD5` or
another `Digest` got 201, and frames never change. Trailers were not read, and a keeper read no checksum at all of a file or a JSON body.
The RFCs allow that, but the sender takes the 201 for proof. `TestAnUploadThatContradictsItsDigestIsNotKept` failed first.

**The rule.** Package `digest` wraps a request's body, and its last read fails unless every checksum holds. The three places that read a client's body use it:
frames (written, relayed, repeated or restored), files and `wire.ReadJSON`.

**Choices.**

- An algorithm that we do not know is refused, also beside one that we do. Checking only the known one is what the RFCs suggest, but a sender cannot see which was used.
- `Trailer: Content-Digest` does not say which algorithm will come. We compute all seven as the bytes pass. Hashing afterwards would be cheaper, but only
  a frame that is being kept is still at hand then. We did not measure the cost; the manual names the fast trailer.
- A checksum in a trailer that was not announced is refused, or every chunked upload would pay for seven hashes.
  net/http gives such trailers only to the original request, and not to its copies, so `wire` makes the map beforehand.
- A frame with `Butterfly-Checksum` now has its XXH3 computed twice, here and by the disk's writer. Sharing one would have put the check back in two places.
