# Doubt that no redo can settle (bugs 803 and 1030)

**The problem.** `wait` exited 0 for a result of a frame with two contents, and for a pass whose calibration came from a run that f8cda1f had purged. A calibration that was made of such a result had no mark at all. Both had tests that were expected to fail.

| Option | Verdict |
|---|---|
| Print a note, and exit 0 | What we had. Scripts read no notes |
| Call the results `incomplete` | That demands a redo, which would read the same doubtful bytes. At an upgrade it would demand one of every later run |
| Stall the pass | `wait` would hang in place of failing, and the next run could not take its calibration |
| **A doubt that is inherited, and that a person accepts** | Chosen. Nothing stops, `wait` exits 3 at once, and one command clears a whole chain |

`lineage/doubt.go` works a pass's doubts out when it is asked, from its frames, its input and its files. A file brings only the doubts of its own task, so a calibration of another stream is clear. The verdicts on files that a keeper already remembers carry them, so a long chain is walked once.
A run whose number was used twice is the third cause. Its own passes stalled, but a calibration that had already been taken from it passed for sound.

**An acceptance names its causes,** by a digest in the pass's control key. A plain flag would also have accepted a conflict that turned up later.

**A purge erased the evidence,** since conflicts are in the records of series. A deletion now copies them into the run's record. A purged run's passes cannot change, so its doubt is accepted at the first pass below it.

**What it cannot do.** A conflict that no keeper has yet heard of puts nothing in doubt. A plain GET of an output is not refused, and `complete` stays true, so a program that speaks HTTP itself must read `doubt`, as it must read `suspect`.

**Tests.** `TestWaitSaysThatAResultRestsOnAConflict` follows a conflict into another run and through a purge. `TestTheDoubtOfAnErasedResultPassesDownUntilItIsAccepted` has a chain of three runs.
