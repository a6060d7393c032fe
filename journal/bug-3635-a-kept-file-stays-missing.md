# Bug 3635: a file that a task has just kept in a large dir stays missing (open)

**Who found it.** An independent test of the mends of [the program's view](the-programs-view.md).

**How it showed.** `[ -e table ] || build >/opt/reco/table; cat table` gave nothing, and was `ok`. Earlier releases did the same.

**Cause.** An overlay remembers that a name is absent. The worker has it forget only between tasks, and every second.

**Mend.** None yet. The tracer could have it forget at the first call after a write into the real `dir`.

**Test.** `TestALargeDirShowsWhatATaskHasJustKeptThere` is expected to fail.

**Cost.** None.
