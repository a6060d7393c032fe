# Bug 3801: a keeper's key could forge a map that no other replaced

The developer who mended [bug 3165](bug-3165-a-keepers-key-revokes.md) found it, by looking for relatives.

**How it showed.** A node took a keeper's map with the highest serial there is, and then no later one. A map could also leave out every honest keeper, which then could neither revoke the thief nor apply a file. The only cure was to delete `cluster-map` from every disk.

**Cause.** Only a map's programs and safeguards need a signature. Keepers make the first map, and those that follow edited files, with no admin's request.

**Mend.** A thief can still forge a map. But `butterfly revoke` and a signed `cluster apply` now replace it.

| The forged map | What undoes it |
|---|---|
| Has the highest serial | No node takes a serial that is more than 2^53 above the number of its map's genuine signature. Each new signature has a higher number, and so makes room |
| Lists no honest keeper | A node goes on admitting the keepers of its own file, unless the map's signed file has dropped them too. So `cluster apply` removes a keeper only if it signs |
| Was sent to some nodes only | `apply` hears their serials as it hands its map out, and issues that again above them. No keeper takes a map with an older signature from other nodes |
| Is in the ledger, and no node can take it | An admin's `apply` first puts the keeper's own map in its place |

| Rejected | Why |
|---|---|
| Every map needs a signature | A cluster may also be changed by editing its files and restarting |
| A newer signature outranks any serial | Serials could then fall, and buffers, catalogs, workers and backups all compare them |
| A bound by the clock | A wrong clock would keep a node from every new map |
| A bound on each step | A step of a year is passed with 300,000 forged maps, and a node with an empty disk has no serial to step from |
| A node refuses an unsigned map that drops a keeper | A node with an old file would stay on an old map, and so miss the moves of streams |

**Cost.** Serials are also times. After a forged one that lies in the future, every edited file seems older than the last `apply`, so the cluster changes only by `apply` from then on.

**Bounds, by reading.** A node that was away needs `apply` once more, and a worker that alone was sent a forged map needs a restart. Machines and streams that the thief made up need `--give-up`.
A node's own file must list a keeper that is honest, and so must any earlier signed file that the thief has. A forged map can make a rehearsal, or a cluster that is too small for the promises, seem large, and `apply` then refuses to shrink it.
For those last two the cure is still to delete `cluster-map` from every disk. Damage to the rest of the ledger is [bug 6920](bug-6920-a-keepers-key-erases-results.md).

**Tests.** `TestAnAdminsMapReplacesAnyThatAKeepersKeyHasForged` searches for the highest serial that a node takes, three times over. `TestAnApplyReplacesAForgedMap` plays all four rows on a cluster.
