# Bug 3222: a new disk revived an overruled file (mended)

**Who found it.** An independent attack on the mends of the map.

**How it showed.** A keeper whose file had never been the map got a new disk, and shut out a worker that a later `apply` had added.

**The cause.** Since the mend of bug 2022, only the node's disk knew that its file was overruled.

**The mend.** A node takes no settings from a file that looks older than the last `apply`. It still reports the file.

**The test** is `TestAFileFromBeforeAnApplyIsOnlyReported`.

**The cost.** None.
