# Bug 3205: a deletion passes archives that lack a corrected end (open)

**Who found it.** An independent test of the archive's mends.

**How it showed.** The restored run counted 20 of its 40 frames, and every command exited 0.

**Cause.** By reading: runs/archived.go `prove` and archiving `forDeletion` ask only for frames and bytes, and not whether the stream is `outdated()`. By the code, `checkSiteArchives` also skips a stream with no frames, whose empty bundle `run restore` demands.

**Test.** `scripts/known-bugs 3205` is expected to fail.
