# Bug 3567: a damaged bundle had its sound frames recorded as destroyed

**Who found it.** An independent attack on the archive's mends.

**How it showed.** One byte rotted in each site's copy of a bundle. All its frames got loss records, though each had a sound copy.

**Cause.** All the frames of a bundle that fails its check count as lacking. The mend of [1710](bug-1710-safe-in-no-archive.md) took that for a denial.

**Mend.** They are `Astray`, as in [3561](bug-3561-a-lost-manifest-denied-its-frames.md), and read `unknown`. Only a bundle that is gone denies its frames.

**Test.** `TestADamagedBundleDeniesNoFrame`.

**Cost.** A frame that has rotted in both archives stays `unknown` too, as does one whose tape an archive calls `LOST`.
