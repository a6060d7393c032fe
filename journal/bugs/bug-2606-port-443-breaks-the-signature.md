# Bug 2606: an S3 address with port 443 had a wrong signature

**Found by** an independent test against stand-ins for tape and S3.

**How it showed.** All six requests were refused.

**The cause.** The signer leaves the default port out of the host, and the request had it.

**The mend.** The port is dropped when the address is read, and when a redirect's host is compared. The record's checksum of the address is as it was.

**The test.** `TestTheDefaultPortIsNotSent`.

**The cost.** None.
