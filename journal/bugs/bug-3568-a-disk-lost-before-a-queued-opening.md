# Bug 3568: bug 3566's false loss records came back if a keeper restarted

**Ended by [extents](../extents.md).** What follows is the history.

An independent test of [that mend](bug-3566-a-disk-lost-before-the-run.md) found it.

**Cause.** A keeper that restarted within the ledger's outage first heard the buffer after the run had begun.

**Mend.** An empty disk alone marks no run whose opening was queued, since no memo could note the buffer's life before that.

**Test.** `TestAnEmptyDiskAloneMarksNoRunWhoseOpeningWasQueued`.

**Cost.** [Bug 3163](bug-3163-joined-streams-after-restarts.md) came back for such a run, until its buffer said which runs it had found open.
