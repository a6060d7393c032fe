# Bug 3635: a file that a task had just kept in a large dir stayed missing

**Who found it.** An independent test of the mends of [the program's view](../the-programs-view.md).

**How it showed.** `[ -e table ] || build >/opt/reco/table; cat table` gave nothing, and was `ok`. A file that was replaced or removed stayed as it had been, too.

**Cause.** An overlay remembers its lookups. The worker had it forget only between tasks, and every second.

**Mend.** In scratch the worker sees every path before the overlay does. It notes each step's inode, and has the overlay forget when one has changed.
An overlay cannot forget what is in use. If the process has itself replaced such a path, its task is repeated in a copy.

**Test.** `TestViewOfAHugeDirShowsWhatATaskHasJustKeptThere`, whose four cases failed first.

**Cost.** One `lstat` for each step of a path in such a `dir`.
