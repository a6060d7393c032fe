# Bug 2230: provenance missed a replacement that differed only in its files

**Who found it.** An independent test of physicists' programs.

**How it showed.** A merge read three replacements, but `provenance` named the originals, with no `UNCERTAIN`.

**Cause.** Outputs were compared by their main checksum alone.

**Fix.** They are compared as everywhere else that a replacement is judged, with their files. The manifest takes its possible inputs from the same place.

**Test.** `TestProvenanceNamesAReplacementThatDiffersOnlyInItsFiles`.

**Cost.** None.
