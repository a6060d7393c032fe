# Bugs 1364 and 1366: a dead buffer keeps gaps `unknown`, and turns a denial into a 503 (open)

**See [the later entry](../going-on-without-a-dead-buffer.md),** which ends 705 and 1364, and the part of 1480 that follows a 201.

**Who found them.** Measurements from outside of [the rule for denials](../one-rule-for-denials.md), whose price they are.

**How they show.** While a stream's buffer is dead, its gaps get no loss record, and hold up `wait`, later passes and bundles (1364). A frame that is deleted, lost or was never sent gets 503 in place of 410 or 404 (1366).

**Cause.** No denial may rest on silence, and the dead buffer may have taken the frame.

**What was tried.** [A fence](../a-fence-for-standbys.md) lets the other machines answer for a dead standby, and its entry says what is left. [A second reader](../proofs-read-again.md) found the rest proven only in part.

**Test.** `TestOneDeadBufferHoldsNothingUp` is expected to fail.
