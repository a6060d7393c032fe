# Bug 2331: a hung mount that no program used stopped all results

**How it showed.** An independent test of workers in the field found it. A network mount hung in the directory where workers start. None of 6 frames had a result after four deadlines.

**Cause.** The worker walked that directory to find what was small enough to copy.

**Mend.** It touches only the paths that the program uses. Even for a listing, it asks nothing of the entries themselves.

**Test.** `TestViewOfNoDirTouchesOnlyWhatTheProgramUses`.

**Cost.** See [the program's view](../the-programs-view.md).
