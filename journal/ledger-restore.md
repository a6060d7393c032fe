# Restoring a lost ledger

Exports and guessing from outputs have since been replaced: see [One way to restore the ledger](ledger-backups.md).

**Problem.** The ledger had no backup. After its loss, the documented recovery was to make keepers forget it. They then began an empty ledger, and gave every old
frame a second prompt result, although the stores still held nearly all the first ones in packs. A keeper that had lost its own directory did the same with no operator at all.

## What a backup is

| Option | |
|---|---|
| etcd's own snapshot | It cannot be taken once the ledger is lost, and has nothing to say about the packs shipped after it. Restoring it goes behind the guard's back |
| Every result, as a list | About 220 MB a run, 44 GB a year, and all of it would go through raft again |
| The ledger's keys, copied | Summaries name revisions, and log entries are ordered by revision. Neither means anything in another ledger |
| **A keeper's mirror, less what the stores' packs hold** | Small, has no revisions, and can be taken after the loss. It is of use only beside the stores, but so are the results |

Only the last was built; the others were reasoned about. Its best property was not the reason for choosing it. Every running keeper *is* a backup, taken at the
last instant. So a restore fetches an export from each keeper, and the operator's file is only one more. Growing the ledger then needs no way to freeze it: stop the members, and the keepers have the rest.

## What a restore does with packs

Entering their results in the log again would have been the least code, but the packer would then write other bytes under the same numbers. So packs stay where they are,
and only their summaries are written. They are read from the newest back, so that an index is met before the packs that it describes.

For one full run (8.64 M results in 2,175 objects, 219 MB), a restore read 97 objects (4.1 MB), took 0.9 s, and wrote 33 keys (16 kB). That was measured once, with the objects in memory.

## The results that were never packed

| Option | |
|---|---|
| Pack every few seconds | Many small objects, and still a window |
| Keepers write their mirror to disk | A keeper would have state worth keeping, which so far it has not |
| Write the whole result beside its output | Exact, but it changes what every store keeps for every output, and failures have no output |
| **Take the stores' outputs as results** | Needs nothing new on any disk. The attempt's name is lost, and so are failures |

We built the last, and bounded the window too: a slow pass used to be packed only once it had been idle for five minutes, so at one result a second its results waited over an hour.
Stores hear of a winner a moment after readers can, so decided outputs alone leave a gap. But a winner is on two machines before its commit. If a frame has only one such output,
either it won or the frame had no result with an output, and adopting it is never worse than running the frame again.

## Telling a lost ledger from a new one

We first meant to check at every load that the ledger has a result for each decided output, which would also catch a rollback that no keeper remembers. We dropped that before building it:
one store that returned with a disk from an earlier life of the cluster would have stopped all commits. The check is made only of an empty ledger. Its price is that the first start waits for every store.

## Halfway, twice, and the wrong file

The identity is written last, and names the identities that it replaces. That one key makes a restore atomic, makes a second one fail, and lets running keepers accept the new ledger with no restart and no file to delete.
Thinking through an hourly export found a trap: after a loss that nobody noticed, it could replace the only good backup. So `export` replaces only an earlier export of the same ledger.
