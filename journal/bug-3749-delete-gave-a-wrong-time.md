# Bug 3749: `run delete` gave a wrong time for the grace (open)

**Who found it.** An independent test of the operator's tools.

**How it showed.** For a deleted run with a late frame, it said that the room would be freed in about 0 s. So it did with `--force`, which begins a new grace.

**The cause.** The time waited for an earlier step of the deletion was subtracted, and late frames were ignored.

**A mend was written, too late for the checks, and is not in this build.** Only the present step's time counts. With late frames, the command says that the room is not freed.

**The test.** `scripts/known-bugs 3749` is expected to fail.
