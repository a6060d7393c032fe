# Retention: archive, evict and recall

**The problem.** Nothing freed room. Over five runs on small disks, the fourth lost 29 of 96 frames and the fifth lost all. Deleting a run took its outputs too, and it came back only under a new number.

**The design** is that of repair: no queue, only what a site should have against what it has (`keeper/archiving`). The unit is one stream of one run at one site.
The run's record has its archived frames, the checksum of its manifest, and whether it is evicted. In the catalog, a site's archive counts as a part of that site.

| Question | Options | Chosen, and why |
|---|---|---|
| Where do evicted frames' checksums and times stay? | In the ledger; on the stores, as buffers keep released frames; in a manifest in the archive | The manifest. A full run has 8.6 million frames, which is too many for the ledger, and a store's list goes with its disk |
| When is the archive proven? | After copying; before evicting; both | Before evicting. Days can lie between the two, and one reading back is already as much traffic as the copy |
| Who deletes? | Each store, by the record, as after a purge; the keeper, by checksum | The keeper names the very copies that it has proven, and the store also wants the record. A store that returns with evicted frames causes a new proof |
| How is a file written? | `PUT` in place; `PUT` and `MOVE` | `MOVE`. A keeper that was paused could otherwise truncate a file after its successor had evicted the frames |
| What of a frame that comes after its stream was copied? | Write the stream again; add a bundle | Add one. The earlier frames may be gone from the stores |
| How do the archives differ? | Compare their addresses; have each site leave a mark | Both, since two names can lead to one server |
| What if a pass needs evicted frames? | Refuse it; stall it; recall them | Recall. The same rule serves pins, the redo of a lost output, and a site that lost a disk before it had archived |
| Are outputs evicted too? | Yes; no | No. They are a hundredth of the bytes, and are what physicists read. So they are copied without a proof. An output that is incomplete is left out, since a file in a tar has no mark |

**Wrong guesses.**

- A recall first kept its room for all of `keep_recalled`. Reading thirty runs back then stuck at the third. A later recall now displaces an earlier one.
- A manifest that the archive had spoiled kept its stream from ever being evicted. The simulation showed that in 2 of 9 schedules. If the stores have the whole stream, it is now written anew.
- The test of thirty runs first had 400 kB frames. An open data file and the room for backups then took nearly all of each store, which held two runs and not five. It now has 2 MB frames.
  That mistake showed two faults. A prompt pass that waited for its calibration kept its run from the archive, and the room for backups was counted as free.
- A tester found that a mistyped address was applied without a word (bug 1586), and that `gaps` and `status` stayed green after `verify` had found bundles gone (bug 1587).
  The record now says what an archive lacks. Forgetting those frames was rejected: a wrong address would then have lost a year's manifests, and written loss records.

**Cost.** One trial, with 26 frames of 50 MB, both sites and a MinIO server on eight shared cores and a memory disk. The 1.3 GB bundle went in two parts.

| | Took | A store's CPU s/GB |
|---|---|---|
| Copy | 3.6 s | 1.7 |
| Prove and evict | 2.1 s | 1.0 |
| Recall | 3.1 s | 1.8 |

**Tests.** `TestThirtyRunsPassThroughStoresThatHoldFive` has a calibration chain, two XRootD servers, a dark site, a dead buffer and an archive's outage.
In `TestRetention`, the simulation's archives lose answers and bundles, and spoil a tenth of what they are sent. Each copy that a store drops must be readable from its own site's archive.
With the proof taken out, that check failed in the fifth schedule.

The test of thirty runs failed in the second of its first two plays. The kernel's log showed that XRootD 5.5.3 had died of a null pointer in `libXrdUtils`, after about 1,670 connections.
Its site kept the frames and reported the stuck archive, but nothing started the server again. The tests now restart a server that dies of a signal, as a site's systemd would. What triggers the crash is unknown.
