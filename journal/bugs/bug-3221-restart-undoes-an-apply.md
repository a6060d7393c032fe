# Bug 3221: a restart undid a later `cluster apply` (mended)

**Who found it.** An independent attack on the mends of the map.

**How it showed.** A file was copied to the machines, edited once more, and applied. At the keepers' next restart the copy became the map, and runs went back to the old program.

**The cause.** The mend of bug 2022 read no file's time, and no digest tells such a file from a new edit.

**The mend.** A file that looks older than the last `apply` does not become the map, unless it only guards runs against deletion. `status` reports it. Remembering which keys were applied was rejected, since earlier releases' maps do not have them.

**The test** is `TestAFileFromBeforeAnApplyIsOnlyReported`.

**The cost.** After an `apply` under a clock that is ahead, other edits must be applied too.
