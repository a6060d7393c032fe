# Bug 3561: a lost manifest had sound frames recorded as destroyed

**Who found it.** An independent attack on the archive's mends.

**How it showed.** Both archives lost the manifests of an evicted run. Its 20 frames got loss records, and their bundles were sound.

**Cause.** A lost manifest makes all its frames lacking, since none can be recalled. The mend of [1710](bug-1710-safe-in-no-archive.md) took that for a denial.

**Mend.** Such frames are `Astray`, and read `unknown`. Only the loss of its own bundle denies a frame.

**Test.** `TestOnlyTheLossOfItsBundleDeniesAFrame`.

**Cost.** Frames whose bundles went together with the manifest stay `unknown` too.
