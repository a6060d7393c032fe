# Bug 3204: a deletion purges outputs that are not yet on tape

**Who found it.** An independent test of the archive's mends.

**How it showed.** The outputs were only in the archives' disk caches, and the deletion's check passed.

**Cause.** A deletion looked for the outputs as the copy does, which cannot wait for tape.

**Mend.** After that, a deletion has the one judge of archived files ask for tape, as for frames. Asking during the delivery was rejected: a file that had just been sent would not have been read back while it was on disk.

**Test.** `TestADeletionNeedsTheOutputsOnTape`. On real processes, the deletion that had passed is refused.

**Cost.** A deletion waits until the archive has written the outputs to tape.
