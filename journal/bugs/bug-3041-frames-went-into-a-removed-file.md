# Bug 3041: frames were saved into a file that had been removed

**Found by** an independent test of upkeep.

**How it showed.** A running store's newest data file was removed between two runs. The next run's 20 frames at that store went into it, and were called saved. They were destroyed with the other site.

**Cause.** A sync says nothing of a file's name. The store kept its segment open until that was full, and repair wrote into the same one.

**Mend.** Every sync ends by checking that the file's name still leads to it. If not, the write fails, and the next one begins a new segment, or a new log. A buffer relays the frame that met the failure.
A count of links would be one call less, but would miss a file that was moved. Taking the disk out of service would need a restart, for a disk that is sound.

The copies that the file already had are like those of any removed file: the scrubber, a reader or the next start finds them missing.

**Test.** `TestNothingIsAcknowledgedIntoAFileThatHasLostItsName` failed before.

**Cost.** Two system calls for each sync, neither of which waits for the device.
