# Bug 3971: a directory was stale once it had been renamed back

**Who found it.** An independent test of the mend of [bug 3967](bug-3967-a-renamed-directory-was-stale.md).

**How it showed.** After the second rename, `find | wc -l` was `ok` with 0 in place of 1.

**Cause.** The worker still knew the first name, with the same inode, and so did not ask the overlay about it.

**Mend.** When a directory turns up under a new name, the worker forgets its earlier one.

**Test.** `TestViewOfAHugeDirFollowsARenameOfTheRealDirectory` has the step, which failed first.

**Cost.** None but at such a rename.
