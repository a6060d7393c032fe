# Bug 3503: a large dir lost its overlay to a write through $PWD

**Who found it.** An independent test of [the program's view](../the-programs-view.md).

**How it showed.** A program that read a large file, and also used SQLite, wrote `$PWD/x` or changed to a subdirectory, got no result.

**Cause.** At `dir`'s own path those look like writes that must last. The only other view was a copy, which had no room for the file.

**Mend.** Such a program now gets the copy only of a `dir` that [would fit there](bug-3637-a-second-change-of-view-killed-midway.md). Any other is an overlay again, mounted at its place in that copy, where `$PWD` and the real path differ.
Nor does a copy take a file of over 4 MiB only to have it read. That is a link to its source, until the process would write it, run it, list it or see that it is a link.

**Test.** `TestViewOfALargeDirTellsPwdFromTheRealPath` and `TestALargeFileIsNotCopiedOnlyToBeRead`, which failed first, and `TestAResidentProgramSeesChangesThroughAnOverlayInScratch`.

**Cost.** That process is stopped at each call with a path, as in any copy. A `dir` that contains scratch or the worker's secrets still gets the copy, since a second mount would show them.
