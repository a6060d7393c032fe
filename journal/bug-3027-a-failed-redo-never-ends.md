# Bug 3027: if the program fails on a late frame, its pass is never whole (open)

**Who found it.** An independent test of the reading clients.

**How it showed.** The redo failed, and `wait` printed the same redo again, four times over.

**Cause.** By reading: a sound failure replaces only a result that is itself a failure.

**What to try.** Let a task's sound result stand, whether it is a success or a failure.

**Test.** `scripts/known-bugs 3027` is expected to fail.
