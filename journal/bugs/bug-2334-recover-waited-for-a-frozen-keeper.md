# Bug 2334: `ledger recover` waited for an hour if its keeper froze

An independent test of disasters found it.

**Cause.** A keeper was silent while it restored, so the client allowed an hour's silence.

**Mend.** The keeper sends interim answers, as it does for a deletion, and the client keeps its usual limit.

**Test.** `TestARestoreGivesUpOnASilentKeeper`.

**Cost.** None.
