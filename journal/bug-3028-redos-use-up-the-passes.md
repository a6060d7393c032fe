# Bug 3028: the printed redos use up a run's passes (open)

**Who found it.** An independent test of the reading clients.

**How it showed.** With 240 streams and a corrected end, the 99th redo was refused, with 142 results still incomplete.

**Cause.** By reading: each printed command covers one group, and redos count against the run's limit.

**What to try.** Let one command redo all of a pass's incomplete tasks.

**Test.** `scripts/known-bugs 3028` is expected to fail.
