# Bug 3603: with full disks, the detector was still called silent

**Who found it.** An independent test of the mend of [bug 2236](bug-2236-full-buffers-and-a-silent-detector.md).

**How it showed.** For 20 s of 40, the verdict advised ending the run while both senders waited.

**Cause.** A frame that finds the disk full waits for its relay, and not in the queue for room.

**Mend.** The buffer reports that wait too, until a store begins to read the frame.

**Test.** `TestABufferWithAFullDiskRelaysWhileAStoreAnswers`.

**Cost.** None.
