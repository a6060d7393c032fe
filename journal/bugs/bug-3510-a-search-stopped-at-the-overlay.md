# Bug 3510: a search that keeps to one filesystem stopped at the overlay

**Who found it.** An independent test of [the program's view](../the-programs-view.md).

**How it showed.** `find .. -xdev` found nothing in `dir`, and was `ok`.

**Cause.** An overlay has a device number of its own.

**Mend.** A process that lists a directory above a small `dir` is repeated in a copy. A large `dir` was a filesystem of its own before too, and the manual says so.

**Test.** `TestASearchFromAboveEntersDir`, which failed first.

**Cost.** Such a program has the copy's costs.

**Later.** It left [bug 3406](bug-3406-a-search-stopped-at-a-large-dir.md).
