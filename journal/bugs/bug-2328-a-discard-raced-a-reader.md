# Bug 2328: a discard raced a new reader

**Who found it.** An independent review of what the journal had admitted.

**How it showed.** A pass was discarded at a paused keeper while its reader began at the other site. Both succeeded in 10 of 40 tries.

**Cause.** The check for readers was no part of the write.

**Fix.** The write holds only while the run has the passes that were checked. Each new pass rewrites the run's record, so that is one condition. The client asks again, and gets the true refusal.

**Test.** `TestAChangeThatRestsOnARunsPassesFailsOnceAnotherHasBegun`.

**Cost.** None.
