# Bug 3421: a keeper's key can have outputs, results and extra copies removed (open in part)

*The extra copy is mended in [a copy goes only on proof](../a-copy-goes-on-proof.md). Outputs and the ledger's backups are still open.*

The developer who mended bug 3161 found it, by listing [every order that removes bytes](../warrants.md).

## Parities, which are mended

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

## What is left

- **The extra copy of a held frame** goes if a record says that the other site has evicted the frame, and that site has an archive. One copy stays. `TestAForgedEvictionAtTheOtherSiteCostsNoExtraCopy` is expected to fail.
  A witness was weighed, and not built. A drain needs that answer years later, when the witnesses may all have been replaced, and would then never end. To excuse drains gains nothing while a keeper's key can begin one.
  Nor can a store ask for a witness only if the frame is held. A keeper may promote the extra copy and drain the other's store, and that drop looks just like one in any drain.
  What remains is to pass the witnesses' notes to every store that joins, and to take the evictions of earlier releases on trust. That was not built.
- **A later pass's outputs** go when a store is told to discard them. `TestAKeepersWordAloneDiscardsNoOutput` is expected to fail. An owner may discard with an issuer's token, which can sign nothing.
- **Undecided outputs, the ledger and its backups** are the keepers' to write, by reading.

Outputs and results can be made again from the frames.
