# Bug 2336: one failed tape mount was final

**Found by** an independent test against stand-ins for tape and S3.

**How it showed.** The archive showed the error until the file was asked for again, which never happened.

**The cause.** An error beside a locality was taken for the outcome of our own request.

**The mend.** A file that is not LOST is asked for, whatever the archive remembers. A failed request is reported and forgotten, so the next try makes another. An eviction stages and reads a file with such an error.

**The test.** `TestAFailedMountIsTriedAgain`.

**The cost.** None.
