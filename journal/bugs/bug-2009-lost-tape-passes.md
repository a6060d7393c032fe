# Bug 2009: a file on a lost tape passed for sound

**Found by** an independent test against stand-ins for tape and S3.

**How it showed.** The archive kept a file's size and checksum, and called it LOST. 14 scrubs passed it. Before an eviction, it was never sent again.

**The cause.** The copy and the scrub never asked for the locality, and the eviction, which did, recorded nothing.

**The mend.** One function judges a file by size, checksum and locality, for every chore and for manifests too. Whoever finds a loss records it.

**The test.** `TestTheScrubReplacesAllThatIsLostAndSaysWhenItCannot`.

**The cost.** A copy now needs the Tape REST API to answer.
