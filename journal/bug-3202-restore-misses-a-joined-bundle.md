# Bug 3202: a restore misses a forgotten bundle of a stream that joined late (open)

**Who found it.** An independent test of the archive's mends.

**How it showed.** `run restore` exited 0 without a middle bundle of such a stream.

**Cause.** By reading: bundle/collection.go `Add` compares Corrections, Frames and len(Streams), so `Run.Joined` is that of the first file, here another stream's old bundle (length 8).

**Test.** `scripts/known-bugs 3202` is expected to fail.
