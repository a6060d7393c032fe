# Bug 3510: a search that keeps to one filesystem stops at the overlay (open)

**Who found it.** An independent test of [the program's view](the-programs-view.md).

**How it showed.** `find .. -xdev` found nothing in `dir`, and was `ok`.

**Cause.** An overlay has a device number of its own.

**Mend.** None yet. A small `dir` could always get the copy. That was not done, since every program would then be stopped at each call with a path. The manual names the difference.

**Test.** `TestASearchFromAboveEntersDir` is expected to fail.

**Cost.** None.
