# Bug 3045: after a restore beside full stores, no result can be read (open)

**Who found it.** An independent test of the operator's tools.

**How it showed.** `ledger recover` and `wait` exited 0, but the results and outputs of a finished run got 503.

**Cause.** By reading: only backups of the present ledger count, and full stores refuse its first.

**What to try.** Show what a restore wrote from backups without waiting for another.

**Test.** `scripts/known-bugs 3045` is expected to fail.
