# Bug 3482: a buffer whose disk was full was said to have room

**Who found it.** A developer who followed the verdicts on real processes, while a file filled a buffer's filesystem, then Corbel's stores', and then Ridgeway's.

**How it showed.** For the stores, the verdicts named the full disks within about a second. For the buffer, all stayed fine for 20 s, since it relayed its frames. It could not have outlasted any outage.

**Cause.** The verdict compared the buffer's frames with its `capacity`, and knew nothing of the disk.

**Mend.** A buffer says when its disk has under a tenth of the room that is left of its capacity, and the readout's verdict warns.

**Test.** `TestABufferWhoseDiskIsFullIsNotSaidToHaveRoom`, and on a full filesystem `TestABufferWithAFullDiskRelaysWhileAStoreAnswers`.

**Cost.** None.
