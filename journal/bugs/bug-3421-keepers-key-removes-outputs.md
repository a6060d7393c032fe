# Bug 3421: a keeper's key can have outputs, results and extra copies removed

*The extra copy is mended in [a copy goes only on proof](../a-copy-goes-on-proof.md). Results in the ledger are now [bug 6920](bug-6920-a-keepers-key-erases-results.md).*

The developer who mended bug 3161 found it, by listing [every order that removes bytes](../warrants.md).

## Parities

**How it showed.** A store dropped the parity of a frame that a record called evicted. If a map made it drain, it also dropped one whose frames a keeper called destroyed. A keeper's key can write both.

**Mend.** A store that evicts notes which frames its archive has confirmed, and answers other stores' questions about that. A parity's store needs such a witness, and not only the record.
Nobody can witness that a frame is destroyed. So a draining store leaves any parity that it cannot prove needless to a neighbour, and drops its own once that one has read its copy.
A parity that outlasts an eviction no longer keeps the other frames of its group from being evicted.

Two relatives were mended with it. A record of an eviction was believed of a site that has no archive. And a draining store never lost a useless parity whose twin was on a store that stayed.

| Rejected | Why |
|---|---|
| The store asks every other store whether the frame is gone | A forged map can leave stores out |
| The parity's store asks the archive | It may be the other site's, and the bundle's contents are no longer on any disk |

**Tests.** `TestADrainingStoreDropsNoParityOnAKeepersWord`, `TestAParityGoesOnlyIfAStoreHasWitnessedTheEviction` and `TestASiteWithNoArchiveHasEvictedNothing` fail without it. `TestADrainingStoreLeavesAUselessParityToANeighbour` shows that such a drain still ends.

**Cost.** A store keeps one note for each evicted run. A parity stays until its run is deleted if its frames were destroyed. So it does if its store was away during an eviction that has no witness left, such as one before the upgrade, and keepers then keep suggesting its drop.

## A later pass's outputs (open)

**How it showed.** A store deleted any later pass's outputs when a keeper told it to.

An owner may discard with nothing but an issuer's token. That token signs nothing, and only a keeper sees it. So a store gets the same message from an honest keeper as from a thief.

**A mend that we took back.** [The patch](bug-3421-signed-discards.patch) applies to 533d69ea. With it, a store deletes outputs only under an admin's signature of the cluster's name, the run and the pass. A keeper makes that with the key in the admin's token while it serves `pass discard`, and keeps it in the pass's control, so a store that was away gets it too.
An owner's discard still cancels the pass, hides its outputs and gives the quota back. The bytes stay until an admin discards the pass as well. `butterfly owners` lists such passes, each with its command.

| Rejected | Why |
|---|---|
| The quota comes back only with the room | An owner would wait for an admin before every further pass, and gain nothing by discarding |
| Any request of an admin signs all pending discards | A thief writes a discard into the ledger, and the next command signs it |
| The store waits for `delete_grace` | A thief only has to wait too |
| The store waits until it needs the room | A keeper's key can fill a store |
| The store checks the owner's token | Every store would see tokens that may do far more, which [warrants](../warrants.md) were made to avoid. Stores would also have to record each output's owner |

**Cost.** An owner who writes and discards can use more of the disks than the quota. The kept bytes count in the share of an owner who has no quota, but one with a quota has no share ([bug 7040](bug-7040-discards-outrun-a-quota.md)). Later passes never take the room of frames.
Discarded outputs are not repaired or moved, so a store that has some is not drained until an admin has freed them.

**Why it lost.** A tester showed that cost with an ordinary user's token: it stalled everybody's later passes. The mend also broke the promise that an owner gets the room back.
In return it stopped only a thief with a keeper's key, who can erase the same pass's results anyway, and whose damage can be recomputed. A real mend needs a signature of the owner's that a store can check.

`TestAKeepersWordAloneDiscardsNoOutput` is expected to fail.
