# Operators' mistakes

The drills rehearse machines that fail. The first version lost data to ordinary slips instead. So a reviewer who had written none of the code
read the procedures and commands for what could go wrong, and then made the slips by hand on a local cluster of 19 nodes. The run, send, pass, ledger and revoke commands
had already been tried in this way by their authors.

## What did harm

Each of these has a test, which we saw fail before the fix.

| The slip | What happened | Now | Test |
|---|---|---|---|
| A typo in `secrets`, and `init --renew` | It made a second authority, and exited 0 | It refuses | `TestRenewingNeverMakesAnAuthority` |
| Copying that certificate, or another node's, to a running buffer | The buffer took it up at once. The detector could not connect, while status showed four green lines | The node keeps the one that works | `TestAWrongCertificateDoesNotDisplaceTheRightOne` |
| A Ridgeway store listed at Corbel | Its copies counted as Corbel's, so two copies at Ridgeway would pass for `saved` | A data directory remembers its location | `TestAStoreDoesNotChangeSiteByATypo` |
| Moving a stream while its old buffer was down | Three acknowledged frames were `lost: never_received` until it returned | Every buffer must answer for a run that began before a move | `TestNoLossOfAMovedStreamRestsOnItsNewBufferAlone` |
| `run delete --force` on an open run, at a keeper that could not hear the readout | The run was deleted, so buffers would have refused its frames | 503, until the keeper has heard the buffers or the run is ended | `TestAnOpenRunIsNotDeletedByASiteThatCannotHearTheReadout` |
| Draining a store after stopping a pass | "2.0 kB left", and it stayed so: outputs that would never get a result | A cancelled pass's undecided outputs are deleted | `TestACancelledPassLeavesNothingOnADrainingStore` |
| A wipe that left out one site, whose run 2 had settled | The old frames passed for copies of today's run 2, and `gaps` showed no conflict | The sites compare checksums for any run that has several IDs | `TestAnOldSitesFramesDoNotPassForTodays` |
| A wipe that left out the ledger | The old run 2's results were listed as those of today's run 2 | The ledger records the cluster's incarnation, and keepers refuse another | `TestALedgerThatMissedTheWipeIsRefused` |
| `export 1 cluster.yaml` | It overwrote the file. Nor was a manifest synced, though the next step is to delete the run | It replaces only a manifest, and syncs | `TestExportReplacesOnlyAManifest` |

Three smaller ones: `gaps` printed a catalog of unknown age as "as of 00:00:00", and `redo` said nothing of the results that a restore had left without a worker's name.
And once a mistyped pass had stalled, status no longer said that the prompt pass was paused. `TestPausingResumingAndCancelling` failed on that, when the machine was slow.

**The moved stream** had three cures, of which we built the last. Waiting for every buffer in every run would let one dead buffer hold up all loss records.
Recording each stream's buffer would double a run's record. A digest of the layout takes eight bytes, and costs the longer wait only in runs that a move has touched.

**A wrong guess.** The test of the old site passed at first without any fix. Today's own frames had set off a comparison two seconds before, which found the old ones by luck. It now waits for that to pass.

## What did no harm

| Tried | Outcome |
|---|---|
| `up` twice, on a file, with a mistyped program or scenario | Refused, with nothing left behind |
| `init` twice, or with a mistyped name, key or duration, half a file, or no store left that is not draining | Nothing written the second time. The rest are refused, with the line |
| Two stores' directories swapped; a store's given to a ledger member; a node started twice, in the wrong role, or with a mistyped cluster name | Refused |
| A mistyped `dir`, and then the right one again | It counts as an empty disk. `verify` passed both times |
| A store added, with only the buffers restarted, and then only the keepers too | Two runs were saved, processed and verified |
| Two of a site's stores removed without draining | Repaired from the other site |
| A site rebuilt halfway, emptied again, and rebuilt | Four runs verified |
| `verify`, `gaps`, `export`, `get`, `where`, `results` and `wait` with a mistyped run, stream, pass, site or range | An error and its exit code, never an empty success |

## Left as it is

- **A new store that is listed at the wrong site** cannot be told from a right one. Nor does a buffer or store with a single `dir` notice that its disk did not mount.
- **A whole site that missed a wipe** still brings back its runs' ends, and its frames are the ones served. The conflicts are now listed, and all bytes are kept.
- **A paused pass** holds up a drain until it is resumed or cancelled.
- **A new cluster commits nothing until every store has answered once**, and the first keeper in the file has run. That costs time only, and status names the store. The silent store may have all that is left of an older ledger's results.
- **A pack that is lost at both sites** has its number used again after a restore. Packs are read by checksum, so no reader gets the wrong one. But repair goes by number, and could
  copy the old pack in place of the new. From reading, that takes a lost ledger, a pack lost at both sites, and then a lost store at each site in turn.
- **A buffer whose disk has failed relays frames, but exits if it is restarted** before the disk is replaced.
