# Bug 3023: a recursive copy silently lacks replaced outputs (open)

**Who found it.** An independent test of the reading clients.

**How it showed.** After outputs were lost and made again with other bytes, `gfal-copy` of the pass exited 0 with 20 of 50.

**Cause.** By reading: the tree leaves out lost outputs, and adds back only those whose replacements differ in the log alone.

**What to try.** Serve the replacement under the task's name, or fail the listing. Mend 2601 in the same way, since leaving its outputs out would cause this with no fault.

**Test.** `scripts/known-bugs 3023` is expected to fail.
