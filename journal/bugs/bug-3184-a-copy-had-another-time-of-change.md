# Bug 3184: a copy had another time of change (3403 is open)

**Bug 3403 has ended:** see [declared directories](../declared-directories.md).

**Who found it.** A review of [the program's view](../the-programs-view.md), before that was released.

**How it showed.** Without an overlay, each file seemed to have been changed when the program first looked at it. So `max(files, key=os.path.getctime)` chose wrongly.
Our own libraries look for what a `setup` has written by that time. They took all of `dir` for it, and had it copied and read.

**Cause.** No call can set a file's `ctime`.

**Mend.** The tracer already stops such a process at each `stat` of a path. If that is a copy which the process has not written, it stops at the call's end too, and puts the source's time into the answer.

**Rejected.** To lead each read to the real file by changing the call's path would also save the copies. But the new path needs room in the program's memory, and below the stack pointer of a Go program lies other data.

**Tests.** `TestACopyKeepsTheTimeOfChange`, which was expected to fail, and `TestASetupHasNothingCopiedThatItDoesNotUse`.

**Cost.** A second stop for each `stat` of a copy.

**Bug 3403, partly mended.** `fstat` of an open file still gave the copy's time. The tracer now corrects that too, at the cost of a stop for each such call in a copy. `TestACopyKeepsTheTimeOfChange` has the case, which failed first.

**Bug 3403, narrowed again.** An untraced program's copies are now changed in the order in which their sources were, so the newest file is the same as by hand. That takes the fine times of Linux 6.13.
One touch of each was not enough: 39 of 40 trials had ties, since Linux takes a fine time only for a file that would otherwise keep its own. With two, none of 60 had. `TestEachViewHasTheNewestFileByItsTimeOfChange` fails without it. It costs four calls for each copied path.

**Left: bug 3403.** An untraced program sees the copy's time, which nothing but the machine's clock can set. An overlay would keep it, but would give every such program [bug 3405](bug-3504-an-untraced-program-lost-its-overlay.md). `TestEveryTimeOfChangeIsKept` is expected to fail.
