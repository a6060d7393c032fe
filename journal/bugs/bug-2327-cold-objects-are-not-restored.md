# Bug 2327: bundles in a cold S3 class could not be recalled

**Found by** an independent test against stand-ins for tape and S3.

**How it showed.** A lifecycle rule moved evicted bundles to GLACIER. `run recall` exited 3 with only "403 Forbidden".

**The cause.** All of S3 was taken for disk.

**The mend.** A cold object counts as on tape, and is restored when it must be read. This has met only a stand-in.

**The test.** `TestAColdObjectIsRestored`.

**The cost.** One more HEAD for each read from S3.
