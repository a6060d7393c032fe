# Bug 2403: a buffer was called drained between two frames (mended)

**Who found it.** An independent test of the operator's tools.

**How it showed.** With a period of 20 s, a moved stream's old buffer was called drained while a plain sender still used it. It was removed, and 2 of 3 frames got 404.

**The cause.** Ten seconds of quiet stood for the sender's having moved.

**The mend.** A buffer that has the newest frame of a stream in an open run is not drained, until another buffer has a later one or the run ends. Counting the quiet in periods was rejected: the beam can pause for any time.

**The test** is `TestABufferIsNotDrainedBetweenTwoFramesOfAnOpenRun`. It failed first.

**The cost.** A run that was left open must be ended before such a buffer can be removed.
