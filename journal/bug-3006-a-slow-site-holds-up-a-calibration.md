# Bug 3006: a slow site keeps a run from its calibration (open)

**Who found it.** An independent check of a recorded history on bad links.

**How it showed.** Corbel's link carried 250 kB/s, and the calibration had 20 MB. With `newest:`, no frame had a result after two deadlines. With `last:`, `run start` exited 6, and 10 of 10 frames were `ok` without the file.

**Cause.** By reading: a file waits without limit for its copy at a site that still answers, and an opening is recorded only after that.

**What to try.** Record an opening before its files are secured, and let a slow site cost no more than a dark one.

**Test.** `scripts/known-bugs 3006` is expected to fail.
