# Every place that destroys a copy

Raw data cannot be taken again, and most of the lost data that independent tests found came from a step that destroyed a copy on weak proof. So each such step is held to one rule:

**It needs fresh proof of the other copies: read from the device or the archive, by checksum, in a place whose identity is known.**

A step that an operator has ordered needs proof of the order instead. Whoever adds such a step adds its row here.

## In a sender

All four keep [one contract](senders-contract.md).

| When | Destroys | Proof |
|---|---|---|
| The frame is copied | Its bytes and its name | A buffer has said that a second machine has it |
| Memory is short, and no site is taking frames | Its bytes | A buffer has synced it. The sender goes on asking about the name, so a flush tells if the frame is lost |
| A flush gives up, or the buffer has lost the frame | Nothing | The frame is handed back, or named if its bytes have gone |

## In a buffer

| Place | Destroys | Proof |
|---|---|---|
| `custody.mayRelease`, `buffer.release` | A frame's bytes, also those of a relayed frame | Receipts from a store of each site. For an unpinned frame, two stores of one site will do, or one and a parity. A store gives a receipt once it has checked and synced the bytes, or has read those that it had from the device ([3142](bugs/bug-3142-a-listing-vouched-for-a-copy.md)). A receipt lapses when the store falls silent, restarts or loses a disk |
| `buffer.read`, `buffer.recover` | Only the custody of a frame that the disk no longer lists | The bytes stay. The buffer takes charge again if they verify, or the disk returns |
| `buffer.tidy` | The custody of a deleted run's frames | The deletion in the run's record names the copy |
| `buffer.forget` | The name and checksum of a released frame | The run is settled. The change applies only if the copy has no bytes |

## In a store

| Place | Destroys | Proof |
|---|---|---|
| `store.drop` | An extra copy, a second primary ([2408](bugs/bug-2408-an-unheard-store-had-no-grace.md)), or a copy on a draining store | The store itself asks another store at each site, known by its certificate. Each reads a primary copy with that checksum from its device. The other site's eviction, in the run's record, stands in for its witness |
| `store.evict` | The copies that a keeper names by checksum | The store's own record says that its site has evicted them, to the archive that its own map names. No disk is of another incarnation |
| `store.dropParity` | A parity | The same for each of its frames, or a site's eviction of the frame. A draining store passes over a frame that a keeper finds nowhere |
| `Array.DropTwins` | A second copy on another disk of the same store | The scrubber has just read the first from its device ([2004](bugs/bug-2004-the-scrubber-read-the-page-cache.md)) |
| `store.decide` | A pending output | The ledger has committed other bytes, or the pass is cancelled. It cannot touch a decided copy |
| `store.discard` | A later pass's outputs | The ledger has the discard. It cannot touch a frame, or a prompt output |
| `Host.Purge`, also in a buffer | A deleted run's copies, and those of them in `damaged/` | The purge in the run's record names each copy, and no disk is of another incarnation |
| `expirePartials`, `Writer.Abort`, `segment.void` | Bytes that were never acknowledged | None is needed |

## On a disk

| Place | Destroys | Proof |
|---|---|---|
| `space.collect` | A dead record's room, or a data file with no live one | The durable log has its deletion. The count of live records comes from a whole index ([2012](bugs/bug-2012-half-an-index-on-a-full-disk.md)) |
| `Disk.recover` | Data files and notes' files that nothing names | The log is whole, and what it does not account for has been searched. After a rebuild such data files go to `damaged/` |
| `Disk.setAside` | Nothing: the copy leaves the holding, and its record stays | Two reads have failed, on a disk that passes its probe |
| `index.dismiss`, `Disk.takeBack` | A suspect's record, or its file in `damaged/` | The same bytes were just written and synced, or the record was just read from the device |
| `Disk.recount` | The entries of a missing data file | The file's number stays on record, so it can be put back |

## In a keeper

| Place | Destroys | Proof |
|---|---|---|
| `archiving.deleteCopies` | A site's copies of a stream | The archive has the site's own mark, and the identity on record. Each file has its size and checksum, is on tape, and is read back, if need be from tape ([3123](bugs/bug-3123-tape-was-only-sampled.md)). The ledger's step repeats the map, the stream's record, and its pins, recalls, parities, debt and passes |
| `archiving.deliverOne`, `bundle.Put` | An archive's earlier file of the same name, or its own part of an upload | The earlier file was shown to be lost. The new one is whole before it is moved into place, and is read back |
| `Manifest.ReplacedBy` | No file: old bundles leave the manifest | The new ones have every copy, by checksum, and have been read back |
| `archiving.recallStreams`, `audit` | No copy: the marks of an eviction, or of a lack | The stored copies match the manifest's checksums, or the bundle was read back whole |
| `runs.DeleteRun` | Nothing yet: it names what a purge may take | An admin's token. Every archive of the map has just been shown to have each checksum, the run's present end and the named outputs, unless that is waived on record. The ledger's step repeats the run's opening, end and passes |
| `deletion.Purge` | The named copies, and the run's outputs | The ledger's step. The grace is over or an admin has asked again, and the demand that was met is still today's |
| `membership.checkRemovals`, `replace`, `ownChange` | No bytes: a machine leaves the map | It refuses new copies, and has since said that it has none that is committed. Or it is silent, and an operator has given it up |
| `membership.checkArchives` | No bytes: an archive leaves the map | The map's own transaction finds no eviction to it, or an operator has given it up |

## Where the proof falls short of the rule

- A buffer does not ask again for a receipt that is hours old, as a pinned frame's may be. When it frees the frame, the other site's copy has just been written, and the first site's is the scrubber's care like any other.
- A store does not ask the other site's archive before it drops an extra copy or a parity. It goes by the record of that site's eviction.
- A purge does not read the archives again after the grace.
- Stores and buffers take a keeper's word for the ledger's record of a purge or an eviction. That is the open bugs 3161 and 3162.
