# Bug 507: a later pass starved a prompt program that takes several slots

**How it showed.** An independent review found it. A later pass of one slot had filled 16 workers of four slots. Two prompt tasks of four slots had no result after two and a half deadlines.

**Cause.** The prompt pass stopped the youngest attempts, wherever they ran. That freed enough slots, but not on one worker, and the later pass took them again.

**Fix.** `makeRoom` stops attempts on one worker until one more prompt task fits there, and stops none where that cannot be done. In each step, `keepFor` then withholds from later passes the free slots that the waiting tasks fit.
It remembers nothing, so no slot stays kept for a task that has gone elsewhere. For a program of one slot nothing has changed.

**Test.** `TestALaterPassDoesNotStarveAPromptProgramOfSeveralSlots`.

**Cost.** Each keeper may stop up to a task's width of attempts for each task that has waited a tenth of the deadline, as before.
