# Bug 2613: `salvage` wrote to its source, and so refused a read-only disk

**Found by** an independent test of the operator's tools.

**How it showed.** On a filesystem that had gone read-only, it exited 1 with 0 of 4 frames.

**Cause.** It opened the disk as a node does. That writes the log, sets copies aside, and gives room back.

**Mend.** `disk.OpenToRead` opens every file read-only, and mends the index in memory, as [a full disk](bug-2012-half-an-index-on-a-full-disk.md) does. A second reader of the format would have had to be kept right beside the first.

**Test.** `TestSalvageChangesNothingAndSucceedsOnlyWithEveryFrame` compares every file and its time, and failed before.

**Cost.** None.
