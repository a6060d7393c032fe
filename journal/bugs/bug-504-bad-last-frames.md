# Bug 504: bad frames at a run's end got no result

**How it showed.** An independent review found it. Twelve bad frames at the end of a run had no result until somebody ran `pass accept-failures`.

**Cause.** A frame's last attempt waited until the program had succeeded on later frames, and there were none. A burst in mid-run that outlasted the deadline was late for the same reason.

**Fix.** A frame is deferred for at most half of `deadline`, wherever it is in the run (`dispatch/breakdown.go`). Each of its strikes still needs that worker to succeed on another frame afterwards, which shows the worker and the program to be sound.

**Tests.** `TestBadFramesAtARunsEndGetTheirResultsInTime` failed first. `TestAProgramThatBreaksOnEveryFrameFailsNoneHoweverLongItTakes` guards the other side. Two older tests demanded the bug: see [changed-tests.md](../changed-tests.md).

**Cost.** Two promises conflict here, since a program that fails only on new frames cannot be told from bad frames. The deadline wins. Such a program pages somebody at once, and has its failures committed
unless it is mended or paused within half of `deadline`. They can be reprocessed. A keeper that restarts begins its wait again.
