# Bug 3226: an interrupted removal left a standby closed (mended)

**Who found it.** An independent attack on the mends of the map.

**How it showed.** A keeper died, with the command, between closing a spare buffer and removing it. All was green, and the standby later refused 3 of 3 frames.

**The cause.** Only the request that had closed a buffer opened it again.

**The mend.** Any keeper opens the buffers of a map that it has seen for ten seconds. That is safe at any time, since the removal replaces only the map that closed them.

**The test** is `TestBuffersThatStayClosedAreOpened`.

**The cost.** A removal that stalls for longer must be repeated, which the command does.
