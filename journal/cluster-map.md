# One cluster map, with an epoch (bugs 821, 826, 915, 945)

## The problem

Each node believed the cluster file that it had started with. Adding one store took a restart of every node. Four mechanisms guessed whose file was the newer:
the age of a node's start, greetings to machines that a keeper's file lacked, digests of the layout in each run's record, and each keeper's archive and grace in the ledger.
Scripts showed frames that existed being recorded as lost (821, 826), a new buffer taking a revoked token (915), and a run purged within its grace (945).

## What was chosen

The map is the text of a cluster file, with an epoch. The ledger orders maps by compare-and-swap. The exchange that spreads revocations spreads the map too, by the same rule
of belief, and every disk keeps it. Each buffer and store says in every answer which map it has, and a keeper that hears of a newer one than its own denies nothing.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How do roles see a change? | One `*Node` for each name, for ever, and `Now()` for what may change. That touched about 100 lines | A Node for each epoch: nodes are keys of maps in some thirty places. Restarting the role inside its process: a restart all the same |
| What signs? | The authority's key. Only workers demand a signature, and only for programs | The admin token: every keeper is shown it. A signature on every map: an upgraded cluster could then get no first map without a command |
| What orders maps? | A serial that is above the last, and no less than the time | The epoch alone, handed out after a backup: full stores take no backup, and the map that adds a store is their cure. A keeper writes its map back to a ledger that has an older one |
| Who must deny a frame? | Every listed buffer that any epoch let take the stream | The epochs of the run: a buffer that is cut off goes on with an epoch from before the run. The price is that a former buffer's silence keeps gaps `unknown` |
| What of a sender that does not follow a move? | The old buffer takes the stream until it restarts | A redirect: plain HTTP clients do not repeat a PUT with its token at another host |
| What does a new node trust? | It may ask for the revocations before the map lists it. If it reaches nobody, it doubts tokens that `init` had already replaced | Refusing all tokens until it hears somebody: a buffer with a new disk must take frames alone |

## Editing the file and restarting

That had to go on working. The first idea was that any keeper whose file has changed since its last start makes it the map. But one stale file on one machine would then remove the archive, or a stream.
The second was that all keepers must agree. Then a raised grace would not count while one keeper had been missed, and no stream could move with a site dark.
So one keeper is enough to add, and all are needed to take away or to go back. The ledger's list of guardians stayed for this, and now says which file each keeper has.

One case needed a rule of its own. Apply a second file and distribute it, apply a third, and lose power: every keeper starts with a changed file, and all agree on the second.
So once `apply` has been used, a file counts only if no epoch has had it, and it was written after the last `apply`.

## What went wrong

The health monitor kept its trends by a machine's place in a list. The first store that was added made every keeper panic. The first end-to-end play and the first simulated seeds both showed it.

The simulation removed a store just before a copy that it had begun earlier reached its disk. A store now reports the copies that it is taking.

An attack on real processes found three more. A file from before the first map has no digest in it, so one keeper made it the map, and its `max_frame` refused frames (1380): a map now records when its file was written.
A buffer that was drained, then cut off, then sent frames, was removed on its earlier word (1381): it must now answer again. And a mistyped name removed a stream of the open run (1382).

A fresh copy of such a file still looked like an edit, and "adding" was not harmless: it could undo a drain, or bring back a stream that then got loss records. No date or digest can tell the two, so a node in another location must now have started with the file too.
Two keepers anywhere would not do, since one site may return with all its machines as they once were. We first demanded a keeper at each site. But one whose stores are down never reads the ledger, so no stream could then be moved by a restart. One keeper is still enough to add an archive or raise the grace, which can only keep data.
A relative: a buffer with such a file went by its own lower `max_frame`. An edit can now only raise that.

A store whose own file gave other addresses for its peers kept the status from ever saying `Both sites are up to date`, which procedures wait for (1561). The warning about the files now has that sentence too, when it is true.

## Limits

- A stolen keeper's key can change all of the map but its programs and [safeguards](safeguards.md). It could already revoke every node.
- `division` stays, since two keepers can have different maps for a moment.

## When an edited file becomes the map

This is the detail behind [docs/cluster-file.md](../docs/cluster-file.md).

All else comes from the map, so a file that is out of date does no harm. Relative paths in the map start at the node's own file.

A keeper that restarts with an edited file proposes it as the next map:

| The file | Becomes the map |
|---|---|
| was an earlier map's; removes a node, a stream or a program; changes an address, a pass or an archive; evicts sooner; or lowers `delete_grace` or `max_frame` | once every keeper has started with it. Until then a deletion must meet both files |
| removes a store or a buffer that is not drained | only if no map has had it, and that machine has not answered since a keeper started. The machine is then given up |
| comes after `cluster apply` has been used | once every keeper has started with it, if it takes nothing away, and was written since or only guards runs against deletion |
| only adds an `archive` with no credential, or raises `delete_grace` | at once |
| is any other | once a keeper, a buffer or a store in another location has started with it too |

Otherwise `butterfly status` says that `The cluster files differ`, and why. So it does for a buffer or a store with an edited file.
Until the next `apply`, a node with such a file uses its own `max_frame` if that is larger, and its own `pin_share`, `file_share`, `scrub_period`, `limits`, and addresses. A worker uses its own programs while none have been signed. It refuses workers that its file lacks.

A buffer with an empty disk that reaches nobody takes only the streams in `secrets/nodes/NAME/streams`, which the first `init` and each `cluster apply` write. For any other it answers 503 with `Retry-After`.
