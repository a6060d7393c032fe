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

**Why it is a limit.** Take two histories with the same times, in which the other workers cannot keep up with the detector. In the first the quick worker is honest, and has a better machine. In the second it makes its outputs up.
They differ only in the outputs' bytes. Butterfly does not know what those mean, and a program need not give the same bytes twice, so keepers act alike in both.
In the first, a site has capacity, and every result is promised within the deadline. To refuse that worker's results, to wait for others to do their share, or to wait for a second run of each task, all break that promise. So its results are committed in the second history too.
No bound on a share would make the pass right either, since one false result is enough. A check needs the user's word that a program repeats its bytes, and twice the processors.

**The second reader's verdict: it is a limit only in part, so 3103 stays an open bug.** This is by reading.
The proof covers refusing and waiting where the other workers cannot keep up. It also shows that no rule keeps out every false result. To commit the results and put the pass in doubt is no way out, since every sound pass of one key's batch jobs would be in doubt too.
It does not cover a cluster whose other workers have capacity. There a keeper could hold one key to a share until a task nears its deadline, and no promise would be broken. That would make results slower and would not make the pass right, but the thief would no longer get *most* of them.
The known case does not show that the other workers lack capacity, so it tests the part that is not proven.

After a revocation, `butterfly redo WORKER` makes that worker's results again.
