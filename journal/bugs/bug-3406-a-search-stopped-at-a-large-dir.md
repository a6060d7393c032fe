# Bug 3406: a search from above found nothing in a large dir

**Who found it.** The mend of [bug 3510](bug-3510-a-search-stopped-at-the-overlay.md) admitted it.

**How it showed.** `find .. -xdev`, `du -x ..` and `tar --one-file-system` left out a `dir` of over 4 MiB, and were `ok`.

**Cause.** Such a `dir` kept its overlay, which has device numbers of its own.

**Mend.** A process that lists a directory above `dir` now moves to scratch whatever the size, so that threshold is gone. If `dir` is an overlay there, the tracer gives its files scratch's device number.
It folds the true one into the inode's number, so that no two files seem to be one. It corrects `fstat` too, since tools compare that with `stat`.

**Test.** `TestViewOfAHugeDirHasNoEdge`, which failed first, as root and as an ordinary user.

**Cost.** A second stop for each question for a status in that overlay.
