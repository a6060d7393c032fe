# Bug 3204: a deletion purges outputs that are not yet on tape (open)

**Who found it.** An independent test of the archive's mends.

**How it showed.** The outputs were only in the archives' disk caches, and the deletion's check passed.

**Cause.** By reading: archiving/outputs.go `shipOutputs` never sets `demand.onTape`, also when `outputsForDeletion` calls it.

**Test.** `scripts/known-bugs 3204` is expected to fail.
