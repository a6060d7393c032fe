# Bug 2504: a renamed pass was open to every physicist

**Who found it.** An independent test of the guards and limits.

**How it showed.** The cluster file's `calibration` was renamed. A physicist then cancelled run 2's, and redid run 1's.

**Cause.** Only today's cluster file said which passes need the control scope, and anybody could change a pass with no owner.

**Fix.** A pass that began with no owner needs the control scope, whatever its name. The ledger has that already, so no new mark was needed.

**Test.** `TestATokenGetsNoMoreThroughPassesThanItsScopesGive`.

**Cost.** Only an admin controls such a pass once its name has left the file.
