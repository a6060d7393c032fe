# Bug 3032: a new pass is given outputs that have been replaced (open)

**Who found it.** An independent test of the reading clients.

**How it showed.** A merge that began after its input was whole again read the old output, and was incomplete from the start.

**Cause.** By reading: only a redo is told of its inputs' replacements.

**What to try.** Fix the replacements for every pass that has an input, as it begins.

**Test.** `scripts/known-bugs 3032` is expected to fail.
