# Which run 1?

**Problem.** A cluster was wiped after commissioning, and one store came back later with its old disk. That disk's record said that run 1 was deleted. Records only
grow and are merged wherever two meet, so within 6 s today's open run 1 was erased at both sites. An old *end* would have spread in the same way, and old frames would have been
repaired into today's run.

What makes it hard is that two honest cases look the same. A run may be opened at both sites while they are apart, or by nobody. So "two records of run 1 with different
identities" may be one run or two, and nothing in the records says which.

**Options.** Only the last two were built. The others were reasoned about.

| Option | Why not, or why |
|---|---|
| An ID for each run, and a mismatch means another run | Splits a run that both sites opened. Frames carry no ID, since a buffer takes them before any keeper knows of the run |
| Compare the times of opening | Rests on wall clocks |
| Have the operator rename the cluster at a wipe | The owner file then refuses old disks, and the documents advise it. But forgetting a step is the very mistake to survive |
| An identity for the cluster, kept in the ledger | The ledger can be lost and made anew while the stores live on, and a keeper must answer without it |
| Stop a node that has an old disk | Destroys nothing. But its site would wait `store_grace` before replacing its copies, and a buffer must take frames at once |
| **An incarnation on every disk; a node sets a foreign disk's contents aside, and rejoins** | Deals with deletions, ends, records and frames at one stroke. Within an incarnation a number is used once, so it is an identity, also for a run that nobody opened |
| **A set of IDs in each run's record; a deletion must name them all** | Covers the case that the incarnation cannot, below. Its failure is safe: a deletion that misses an ID does nothing |

**Who decides.** A keeper has no disk, and after a power cut the first store that it hears may be the old one. So it takes a census (`catalog.Census`): most machines in two of the three locations decide.
The count is by location because 80 buffers outnumber all the stores, and a readout that had lost its disks must not outvote both sites. Without a quorum, a keeper goes by the most that it hears, so
that a cut-off site still answers. It then sets nothing aside and removes nothing from the ledger, and restarts itself if it proves wrong.
Only the first keeper in the cluster file founds an incarnation. Two founders could split a new cluster, and the losing half would set aside its first frames. Only the ledger waits for the founding.

**What it cannot tell.** One site with old disks and two locations with empty ones is either a careless wipe, or a disaster that left that site with the only copy. We take it for the disaster, and found
nothing until both sites have answered. The old runs then come back, and an old end or old frames can still mix with a new run of that number. Only the deletion is stopped, by the IDs.

**A wrong guess: that a void deletion need do nothing.** The test of that case failed at first: Corbel served the old run's bytes. Its store had been stopped between recording the purge and carrying it out,
and today's ID arrived before it got to that. A node now finishes its own purge before it takes in the ID that voids it.

The IDs were [later removed](deletion.md).

**Checked by** `TestDisksFromBeforeAWipeAreSetAside` (a whole store that is first up after a power cut, one disk of two, and a buffer), `TestAnOldDeletionSparesTodaysRun`, and fourteen stories of the census.
With the check of the incarnation taken out, the first of these fails: the old disk's end gives today's run 1 two false losses.

## A wipe is now the operator's step

**Problem.** For the case that the incarnation cannot tell, a run's record noted *when* it had begun on empty disks. An ended record with an earlier time was taken for an older run: its end did not apply, and the passes stalled.
That guess was wrong in [four of 8,800 schedules](seeds-that-fail.md). In 131616 no disk was old: a site that was emptied while cut off heard only of the run's end, and that record passed for an older run. `fd53b2d` had narrowed the guess by comparing one keeper's time of opening
with another's time of beginning. That needs clocks that agree, covers only runs that somebody opened, and makes the merge depend on its order. And when the guess was right, the old frames still joined today's run.

No rule can do better from the disks alone. Two empty locations and one that returns with data are the same bytes after a careless wipe as after a disaster. These options were reasoned about, and only the last was built.

| Option | |
|---|---|
| Found a new incarnation as soon as two locations are empty | Keeps the old site out. But after a real disaster, a survivor that boots a second late would have all its saved data set aside |
| Keep the guess, with a flag in place of the times | No clocks, but wrong in the same four schedules |
| Stall only if such a run has two frames under one name | Misses old frames that only fill gaps, and stalls an honest run that has a conflict |
| Drop the incarnation, and go by the name alone | Much less code. But emptying every directory is what people do, and one old disk would then end or overrule today's runs |
| **A wipe changes the cluster's `name`. Empty disks under the old name are a disaster, unless all that answer at both sites are empty** | The one fact that tells the two apart is what the operator meant, so the operator states it |

The documents had offered the new name as the way "to be certain", and **it was not**: a node checked the name in its own certificate and on its disks, but not in a peer's. A site that had missed the new cluster file too would have been let in. Now it is refused.

**What it costs.** If the name is kept and a site is missed, a number that is used again is one run with the old one, as it would be with no wipe. The old end now applies to it, which the guess had prevented, and `ledger recover` brings back the old results with no stall.
Nothing is destroyed, and conflicts and frames beyond the end are reported. For that, one flag is left: a run that began before its keeper knew an incarnation has its copies compared even when it has settled.

**Checked by** `TestANewNameKeepsOutASiteThatMissedTheWipe`, `TestAnOldSitesFramesDoNotPassForTodays`, and the kept schedule `any-131616.json`.

## A mixed run must not pass in silence

**Problem.** An independent review played what the last section calls its cost. The old run 2 had 5 frames a stream, today's had 8, and then the missed site came back. The run became `settled`, and 6 of today's frames were never processed.
`butterfly status` asked for `ledger recover`. After that, **`wait` exited 0 with the old run's ten results, and every verdict was green.** Only `gaps` and `verify` objected.

| Option | |
|---|---|
| Each opening draws a random identity, and an end applies only to those that it saw | Reasoned only. A run that is opened at both sites while they are apart, and ended at one, would lose an acknowledged end. It does nothing for a run that nobody opened |
| Stall any run that has a conflict | Reasoned only. One frame that is sent twice to a buffer with a new disk would stop a live run |
| **A run that began before its keeper knew an incarnation, and has two frames under one name, is mixed** | Both are facts, and no clock is read. Frames count from 0, so two runs that both have frames collide. The false stalls had no conflict |

The last section rejected this since it stalls an honest run that has a conflict. That takes a run that began on empty disks as well, and one command ends the stall.
A mixed run's end is withdrawn once, since we cannot tell whose it is. An end that is given afterwards outranks all before it, also at a site that finds the conflict later.

**Still open.** We played the first two of these, and read the third from the code.

- If the old site is back after `run start` but before today's first frame, there is no conflict. The old end applies, the detector gets 409 and is told to take a new number, and status reports the rejected frames. But after `ledger recover`, `wait` exits 0 with the old run's results.
  Counting a rejected frame as a conflict would catch it, but one stray frame would then take the end from a sound run.
- An old deletion applies. Today's frames are kept as late frames, with an alarm, and `wait` fails.
- A conflict takes some seconds to find, in which a very quick `ledger recover` would let `wait` pass.

## How a cluster is founded

This is the detail behind [docs/operations.md](../docs/operations.md).

The new name is what makes it a wipe. A node refuses to start on a directory that bears the old name, and nodes refuse a peer that still has the old cluster file and certificate.
So a disk, a machine or a whole site that missed these steps stays out, untouched, until you repeat them for it. The new cluster takes frames meanwhile, and processes them if no more than one store or ledger member is missing. Otherwise it waits for them.

Tokens stay valid, and the wipe forgets all revocations. Revoke those credentials again, or make a new secrets directory in step 2.

### If the directories are emptied and the name is kept

A cluster is founded when its first ledger starts and no disk that answers belongs to an earlier one. A store at each site must answer, and no more than one store may be silent. The ledger then draws a random *incarnation*, which is stamped on every disk of the buffers and stores.
**If any old disk is there before the empty ones hold anything, the cluster is the old one,** and takes its runs back. So after a disaster, start the machines that still have data first.

An old disk that comes later is never mixed in, moved or emptied. Its node is out of service as soon as a keeper tells it, and `butterfly status` names the directory. What you do then depends on what happened:

Run it before you empty the disk of a buffer that missed a wipe, or of a store that missed it too, if they ran while no keeper answered. Such a buffer takes frames until a keeper tells it, and passes on only those that it took since its last start.
