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

## The rules of backups and restores, as they stand

This is the detail behind [docs/ledger.md](../docs/ledger.md).

A keeper remembers the revision of every head key, in memory and in the file `ledger-seen` in its directory. Each transaction is conditional on the identity, the
keeper's own head and the newest head. After any break in its watch, and at start, a keeper reads the ledger afresh through a majority, and checks all of them.
If one is behind, it commits nothing, lets its claims lapse, and keeps the mirror it had; a keeper that has just started does not answer for results at all.
`butterfly status` gives the reason, and `butterfly_results_ledger_backwards` is 1.
It also writes `m/closed`, so that all keepers refuse the ledger.

A keeper may have been away when the lost writes were made, or have lost its file, which is written only once a second. So each time it reads the ledger afresh, it also asks every store
for the heads in the keepers' last [backups](../docs/ledger.md#backups), waits up to a second for them, and checks the newest. It also refuses and closes a ledger that one of those backups names as replaced by a restore. This check is the second line of defence. The first is the members' own [guard](../docs/ledger.md), which covers an old or empty disk at any one location.

An *empty* ledger is never taken on trust. A keeper gives it an identity only when every store has answered, and none has a backup or an output. One store may be silent only [in a cluster's first ledger](ledger-amnesia.md#the-first-start). The identity records the cluster's incarnation, so a ledger from before a wipe is refused.

Each keeper puts a **backup** of its mirror on two stores, of its own site if it can. A full backup has all keys but heads, sessions and claims, and is made when the mirror is loaded, once a minute, and when a store comes back with empty disks. Packs that only the ledger then has are stored again too.
An incremental one has the latest changes, and is made as soon as a reader or a command waits for it, or else within half a second. One that fails is tried again. They go on while a periodic full one is stored. Packs that are still in the ledger go to a store first, also of its own site if it can.
A keeper that restarts passes over those that its site's keepers have stored and its stores still have. It is ready only once its first backup is stored, or has failed.

So a failure is as durable as an output, and a restore needs no keeper's memory. Claims and commits do not wait for backups, nor do a pass's counts of finished frames.

If each site has at least three stores, two stores of either site must have it. Otherwise one is enough. Slow stores make readers wait. If the backup fails, because no store takes it or a pack cannot be read from the ledger, the keeper answers 503 after 2 s
for whatever is not backed up. A keeper that has read the ledger afresh goes by the backups that the stores have, its own or another's: it shows a pass's results if the newest of them is in one.
So a finished run can still be read and archived when all stores are full. `butterfly status` warns, and `backup_failing` is 1.
A change that is answered so may have been made all the same, so deleting a run still makes room in stores that are all full.

[operations.md](../docs/operations.md#restore-a-lost-ledger) has the steps. One keeper does the work, on a ledger that has no identity. It first tells every keeper to show nothing more than is backed up by then. It fetches all their backups from every store, and
joins them into the one chain that reaches the highest revision. Backups of another incarnation, or of a ledger that was restored since, are ignored. It writes the keys again, and last of all a new identity that names the old one.
Until then no keeper uses the ledger. From then on, keepers that remember the old identity take the new one, and refuse the old ledger should it come back.

It refuses, unless told to accept the loss, if:

- a keeper or a store does not answer, or a store has a disk out of service;
- a backup, a keeper or a store knows of writes that the chain lacks, so that a part is missing or the ledger's history has forked;
- a keeper has restarted, and as many stores as a backup needs are not *enlisted*. Keepers enlist a new or emptied store by telling it how far the backups have come, which needs the ledger. So those stores may have lost the newest backups;
- no store has a pack or an index that the chain names. Those that were still in the ledger are read and checked. For the rest, which both sites have had, a store's inventory is believed, and a purged run's are passed over.

`--accept-loss` gives up promise 4 for the frames whose results were lost, and promise 1 for their outputs. Such a frame gets a second result, and may keep its first output in the stores as well. That one is never served.
The results in a lost pack are not made again. A listing of their pass fails there. Once the pack has a loss record, that is a 410, with a cursor for the rest.
Repair counts copies by name, so such a restore marks every run that its keeper knows. Their outputs and packs are from then on compared by checksum, as frames are, and each site gets both contents of a name. Run `butterfly verify` on those runs: it reads each output
at both sites, and compares it with the committed checksum.
