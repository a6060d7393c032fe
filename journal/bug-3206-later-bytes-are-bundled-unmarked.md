# Bug 3206: other bytes under an evicted name go into a bundle unmarked (open)

**Who found it.** An independent test of the archive's mends.

**How it showed.** `run restore` of all the bundles failed, and nothing in them says which bytes came first. It took a buffer with an empty disk.

**Cause.** By reading: archiving/copy.go `plan`: `cut(last.Lacking(sh.Copies))` drops the original, and bundle/members.go marks a conflict only by the member before it in the same bundle.

**Test.** `scripts/known-bugs 3206` is expected to fail.
