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

- **A later pass's outputs** go when a store is told to discard them. `TestAKeepersWordAloneDiscardsNoOutput` is expected to fail. An owner may discard with an issuer's token, which can sign nothing.
- **Undecided outputs, the ledger and its backups** are the keepers' to write, by reading.

Outputs and results can be made again from the frames.

## Why the rest is neither mended nor a limit

An owner must be able to have a pass's outputs deleted with nothing but an issuer's token. That token signs nothing, and only a keeper sees it. So a store gets the same message from an honest keeper as from a thief. These were reasoned about, and none was built.

| A store could | But |
|---|---|
| Refuse without an admin's warrant | An owner's discard would delete nothing. If the quota came back all the same, an owner who writes and discards would fill the outputs' room, and all later passes would wait for an admin |
| Wait for `delete_grace` | The room stays taken for that long, and a thief only has to wait too. It gives people time, if there were also an alarm and a way to undo a discard |
| Wait until it needs the room | A keeper's key can fill a store |
| Check the owner's token itself | That ends the bug for outputs, so it is no limit. But every store would see tokens that may do far more, which [warrants](../warrants.md) were made to avoid. Stores would also have to record each output's owner, and count the issuers among their safeguards |

Results are no limit either. The ledger's guard could refuse to remove one without a warrant, and stores could keep replaced backups for `delete_grace`. But keepers remove results from the ledger whenever they pack them, so the guard would have to read the packs. To keep old backups needs a bound that a thief's flood cannot use up, and a way to choose one in a recovery.
