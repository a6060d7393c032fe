# Bug 874: a wrong digest in a second `Digest` line was passed over

**How it showed.** An independent tester found it. A PUT had an md5 in one `Digest` line and a wrong adler32 in the next, and the buffer kept the bytes. With both in one line it answered 400.

**The cause.** The buffer read only the first line of each header. Within a line, the last adler32 took the place of an earlier one.

**The fix.** The buffer reads every line of `Digest`, `Butterfly-Checksum` and `Content-Range`. A request with two different checksums of one kind gets 400, since its bytes cannot have both.

**The test.** `TestNoChecksumOfARequestIsPassedOver`. **The cost.** None.

**Overlapping ranges stay as they were.** The tester also asked for two ranges that added up to more than the frame, and got 200 with the whole frame. That is no wrong answer: the status says what the body is,
the body has every byte that was asked for, and RFC 9110, section 14.2, lets a server ignore `Range`. Ranges that overlap but add up to no more than the file do come as a multipart.
A reader's limit is checked when a request begins, so honouring all such ranges would let one request draw 400 times a bundle's size. Our own clients ask for one range at a time.
docs/grid-tools.md did not name this case, and now does. It is less than that document promised before, so it stays among the known issues. No mend was built.
The subtest "ranges larger than their file" in `lab/e2e/grid_test.go` is expected to fail.
