# Every place that destroys a copy

Raw data cannot be taken again, and most of the lost data that independent tests found came from a step that destroyed a copy on weak proof. So each such step is held to one rule:

**It needs fresh proof of the other copies: read from the device or the archive, by checksum, in a place whose identity is known.**

A step that an operator has ordered needs proof of the order instead. Whoever adds such a step adds its row here.

## In a buffer

| Place | Destroys | Proof |
|---|---|---|
| `custody.mayRelease`, `buffer.release` | A frame's bytes, also those of a relayed frame | Receipts from a store of each site. For an unpinned frame, two stores of one site will do, or one and a parity. A store gives a receipt once it has checked and synced the bytes, or has read those that it had from the device ([3142](bug-3142-a-listing-vouched-for-a-copy.md)). A receipt lapses when the store falls silent, restarts or loses a disk |
| `buffer.read`, `buffer.recover` | Only the custody of a frame that the disk no longer lists | The bytes stay. The buffer takes charge again if they verify, or the disk returns |
| `buffer.tidy` | The custody of a deleted run's frames | The deletion in the run's record names the copy |
| `buffer.forget` | The name and checksum of a released frame | The run is settled. The change applies only if the copy has no bytes |

## In a store

| Place | Destroys | Proof |
|---|---|---|
| `store.drop` | An extra copy, a second primary ([2408](bug-2408-an-unheard-store-had-no-grace.md)), or a copy on a draining store | The store itself asks another store at each site, known by its certificate. Each reads a primary copy with that checksum from its device. The other site's eviction, in the run's record, stands in for its witness |
| `store.dropParity` | A parity | The same for each of its frames, or a site's eviction of the frame. A draining store passes over a frame that a keeper finds nowhere |
| `Array.DropTwins` | A second copy on another disk of the same store | The scrubber has just read the first from its device ([2004](bug-2004-the-scrubber-read-the-page-cache.md)) |
| `store.decide` | A pending output | The ledger has committed other bytes, or the pass is cancelled. It cannot touch a decided copy |
| `store.discard` | A later pass's outputs | The ledger has the discard. It cannot touch a frame, or a prompt output |
| `Host.Purge`, also in a buffer | A deleted run's copies, and those of them in `damaged/` | The purge in the run's record names each copy, and no disk is of another incarnation |
| `expirePartials`, `Writer.Abort`, `segment.void` | Bytes that were never acknowledged | None is needed |

## On a disk

| Place | Destroys | Proof |
|---|---|---|
| `space.collect` | A dead record's room, or a data file with no live one | The durable log has its deletion. The count of live records comes from a whole index ([2012](bug-2012-half-an-index-on-a-full-disk.md)) |
| `Disk.recover` | Data files and notes' files that nothing names | The log is whole, and what it does not account for has been searched. After a rebuild such data files go to `damaged/` |
| `Disk.setAside` | Nothing: the copy leaves the holding, and its record stays | Two reads have failed, on a disk that passes its probe |
| `index.dismiss`, `Disk.takeBack` | A suspect's record, or its file in `damaged/` | The same bytes were just written and synced, or the record was just read from the device |
| `Disk.recount` | The entries of a missing data file | The file's number stays on record, so it can be put back |

A buffer does not ask again for a receipt that is hours old, as a pinned frame's may be. When it frees the frame, the other site's copy has just been written, and the first site's is the scrubber's care like any other.
