# Bugs 1364 and 1366: a dead buffer keeps gaps `unknown`, and turns a denial into a 503 (1366 is a limit)

**See [the later entry](../going-on-without-a-dead-buffer.md),** which ends 705 and 1364, and the part of 1480 that follows a 201.

**Who found them.** Measurements from outside of [the rule for denials](../one-rule-for-denials.md), whose price they are.

**How they show.** While a stream's buffer is dead, its gaps get no loss record, and hold up `wait`, later passes and bundles (1364). A frame that is deleted, lost or was never sent gets 503 in place of 410 or 404 (1366).

**Cause.** No denial may rest on silence, and the dead buffer may have taken the frame.

**What was tried.** [A fence](../a-fence-for-standbys.md) lets the other machines answer for a dead standby, and its entry says what is left. [A second reader](../proofs-read-again.md) found the rest proven only in part.

**Test.** `TestAFrameThatWasNeverSentIsDeniedBesideADeadBuffer` is expected to fail.

## Why 1366 is a limit

A 404 or a 410 says that the cluster has acknowledged no frame of that name which it still keeps. Take two histories. In one, the buffer is dead. In the other it is cut off from every node, but the detector reaches it, and it has just answered 201 for that name.
All other machines hear the same in both, so a keeper must answer alike, and a denial is false in the second.

The second history exists for each kind of name:

| The name | What the buffer has acknowledged |
|---|---|
| It was never sent, or lies beyond the run's end | The frame, which is kept and can be read |
| It has a loss record | The frame, sent again, which supersedes the record. Unlike in [1480](../extents.md), its sender has had a 201 before the reader asks |
| Its run is deleted or purged | A late frame, which no deletion removes, since the run's number may have been used again by mistake |

| Way out | Why it is none |
|---|---|
| Wait for the buffer | It may never come back. The 503 lets the client choose how long to wait, and giving the buffer up ends it |
| Refuse the request | The 503 is that refusal |
| A buffer that is cut off refuses frames, or those of ended and deleted runs | It would turn away raw data that it has room for, to spare a reader a 503 about a frame that does not exist |

Where the second history can be ruled out at no such cost, [the fence](../a-fence-for-standbys.md) does so, and the answer is 404 or 410.

**A second reader agrees.** The argument now covers lost and deleted names, which [an earlier reading](../proofs-read-again.md) had missed in it. The 503 is the refusal, a wait has no end, and the only other way out costs frames.
