# Bug 4126: a new cluster warns for a second of disks from before a wipe (open)

This has ended, and its scripts are gone: [an operator now founds a cluster](../an-operator-founds.md).

**Who found it.** A play of what was left of [bug 509](bug-509-one-machine-down-at-a-first-start.md).

**How it shows.** One ledger member is down at the first start, so frames arrive before the ledger has begun. As it begins, `status` says that the machines with those frames are from before a wipe, and out of service. That showed in four of seven plays that looked for it, and ended within 1.3 s in the two that were timed. Reads of a frame got 200 meanwhile.

**Cause,** by reading. The keeper takes up the new incarnation before it has heard that those machines were stamped, and `Founding.Foreign` is true of them until then.

**Why it is open.** The same test keeps machines out that need `--join`, so the status would have to tell the two apart. No mend was tried.

**Test.** `lab/known/operators/new_cluster_speaks_of_a_wipe.py` is expected to fail, as a race.
