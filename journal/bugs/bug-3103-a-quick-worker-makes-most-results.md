# Bug 3103: one worker's key can make up most of a pass's results (open)

An [independent review](../smaller-holes.md) found it.

**How it shows.** One worker of four answers at once with outputs that it makes up, and gets most of the frames. `wait` exits 0. `lab/known/admitted/quick_worker_makes_up_most_results.py` is expected to fail.

**Cause.** A free slot gets the next task, and no result is checked.

**No mend was built.** These were only reasoned about.

| Option | What stands against it |
|---|---|
| A bound on one key's share of a pass | One key often signs all of a site's batch jobs, and then rightly makes most results |
| A quick slot rests until other workers' usual time is over | One slow worker, or a thief who dawdles, would slow all the others, and results would miss their deadline |
| Another worker does a sample of the tasks again | Programs need not give the same bytes twice, so a difference proves nothing |

After a revocation, `butterfly redo WORKER` makes that worker's results again.
