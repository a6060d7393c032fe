# Bug 3027: if the program fails on a late frame, its pass is never whole (open)

**Who found it.** An independent test of the reading clients.

**How it showed.** The redo failed, and `wait` printed the same redo again, four times over.

**Cause.** By reading: a sound failure replaces only a result that is itself a failure.

**Tried, and undone.** A sound failure was let replace any result that is not sound. The case then held, but an independent attack found two wrong answers. A failed redo of a rolling calibration was given to later redos as an empty file (3537). And the pass still counted no failure, while copies left the task out (3538). The endless redo is the lesser harm, since it exits 3.

**What to try.** The same, once a pass counts each task by the result that stands for it, and no failure can be leased as a file.

**Test.** `scripts/known-bugs 3027` is expected to fail.
