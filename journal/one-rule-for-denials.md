# One rule for denials (bugs 820, 822, 840 and 866)

**The problem.** Four places decided that a frame did not exist, each in its own way. A loss record passed over a store that had been silent for `store_grace` (822), but waited without end for a dark site (866). A 410 asked only the stores that answered (820).
A 404 and a listing believed a buffer that had lost its disk (840). `TestABufferThatMayHaveForgottenDeniesNothingBesideADarkSite` got a false 404, a false 410 and two short listings.

**The rule** is in keeper/catalog/denial.go. Every buffer that may have taken the frame must deny it, and so must every store, unless those buffers are *witnesses* to the run and have never had the frame.

**Who is a witness** was the hard part, since a buffer cannot tell an old disk from its own.

| Option | Verdict |
|---|---|
| It started before the run was opened, by the clocks | Clocks may be wrong, and frames may come before the opening |
| The keeper has heard every store since the buffer started | Right, but a keeper that restarts beside a dark site forgets it |
| The run's number is above all that both sites knew of when the buffer started | Kept at first, and then removed: see [bug 822](bugs/bug-822-loss-beside-a-silent-store.md) |
| The buffer asks for the history again, from a keeper that has heard every store since the buffer started | Kept. It then knows of all that its earlier lives passed on, and any keeper can rely on it |

A deleted run has no records to tell. There a buffer goes by its own count of takings, and only for runs that began after it did.

**Listings** have a weaker test, since they owe only frames that two stores have had. Under the full rule, one dead store and one restarted buffer would have stopped the live run's listings for hours.
A listing fails only if a site's records are out of reach, and this keeper has not heard the buffer, informed by both sites, since that began.

**What it costs.** While a standby is silent, its streams' gaps stay `unknown`, and a frame that was never sent gets 503. Frames that exist, and their results, wait for nobody. A destroyed frame gets 503 in place of 404 while any store is silent.

**Tests that changed.** The script for bug 822 called any loss record beside a silent store a failure. Its buffer ran throughout, which is now proof, and is what bug 866 asked for. `TestBesideASilentStoreOnlyWitnessesCanDenyAFrame` has both cases.
The simulation's judge had an excuse for bug 822, which is gone.

**Bug 1366** is the price, measured from outside. A frame of a deleted run, or beyond a run's end, gets 503 while a standby is dead. So does a deleted frame beside one dead store, if a buffer has restarted since that run. Either may have been sent late, so that stays.
A stream that the run never had needs no store's denial.

**Not covered.** A buffer stays a witness when a new map gives it back a stream, although it has not asked for that stream's history.

**Tests that are expected to fail.** `TestOneDeadBufferHoldsNothingUp` in lab/e2e shows bug 1366,
and that a gap holds up its run while its standby is dead (bug 1364).

## Why a silent buffer holds gaps up

Take two histories. In one, a standby is dead, and frame 9 was never sent. In the other, the standby is cut off from every node, but the detector reaches it, and it has acknowledged frame 9.
Every other machine hears the same in both, for as long as the cut lasts. So it must answer the same. A loss record, a 404 or a run that is called whole is false in the second history, and so cannot be given in the first.

Only a rule that forbids the second history would help.

| Rule | Why not |
|---|---|
| A standby takes frames only under a lease from the keepers | With both sites out of reach and one buffer dead, it would refuse frames that it has room for. Those are lost for good, whereas a gap only waits |
| It takes frames only with leave from the stream's own buffer | It is there for the case that this buffer is dead |
| Its lease comes from any one node that it can reach | The keepers would then need every node's word that none has given one, and a lone buffer would still refuse frames |
| The own buffer's word is enough if it has the frames before and after | A sender turns to the standby for a single frame, if one request fails |

We later built the third after all, for clusters of three buffers or more: see [a fence for standbys](a-fence-for-standbys.md).
Where that proves nothing, the knowledge must come from outside, and does: an operator gives the machine up. At f8cda1f these gaps closed only because the frames of a dead buffer's streams were all lost.

## What a keeper asks before it answers

This is the detail behind [docs/promises.md](../docs/promises.md).

| | Promise | Kept by |
|---|---|---|
| 1 | A frame counts as saved only when it is durable on two machines in two locations, one of them a site. Once both sites are up and connected, every saved frame becomes byte-identical at both | `custody.saved`, `catalog.concludeSaved`, `repair.needsOf` |
| 2 | No saved frame is lost while at most one location or any one machine fails | `custody.mayRelease`, `store.drop` |
| 3 | Each site's catalog shows, for each stream, a contiguous saved prefix and a list of what is missing. No gap is silent | `catalog.Stream`, `catalog.concludeLost` |
| 4 | Each saved frame gets exactly one committed result a pass; the prompt one within 15 minutes of the frame's close, if either site has capacity. A partition may delay results and never duplicates them | [results](../docs/ledger.md), [ledger](../docs/ledger.md), `dispatch` |
| 5 | If neither site can take data, the readout is throttled and a loss record is written. Unsaved frames are never reported as saved | `buffer.refuse` |
| 6 | No frame is refused while the sites could take it | `custody.primaryWanted`, `custody.decideSplit`, `link` |

- **Saved is not withdrawn.** A site shows `saved` once one of its own stores has recorded it, and the other site may learn it later.
  That holds for a client that changes keepers within a site: before a keeper gives a catalog or a frame's story, it adopts what the site's other keepers show. If one of them has just fallen silent,
  it first asks the site's stores again, or answers 503. While another keeper is silent, it also answers 503 if it reaches none of the site's stores, or if three are silent and `store_grace` is not over.
  It also answers 503 then if the last word of a store that it still counts on is over three seconds old. While it cannot ask another keeper, it asks the site's stores what they have recorded, before each answer. It answers 503 until they have recorded all that it shows and, if one of them is missing, all that the buffers call saved. So a keeper can be behind only while it is cut off from another that is running, and a store and a buffer fail as well.
- **404 is never a guess from old news.** Before a keeper answers 404 or 410 about a run or anything in it, it reads the run's record from two locations. Before it denies a file, it asks every store. Before it denies a frame, even one that is lost or deleted and so may have been sent late, it asks the site's other keepers, and all who must deny a gap (below). Before it denies a run, it asks two locations and those keepers.
  If they know better, or cannot be asked, it answers 503. So a site that is cut off answers 503 for what it has not heard of. With `?local=true` it asks the site's stores, and 404 means only that none which answers has the frame.
  A site whose stores have restarted may have empty or old disks, so it gives no catalog (503) until it has heard from the other site or from all the buffers. Until then its other answers say that it may be behind. Stores that have just been added do not speak for a site of which another store is silent.
  If a site is destroyed and a buffer stays away too, that buffer's last few saved frames can read `unknown` there until it returns, and `as_of` is zero meanwhile.
  If more fails than promise 2 allows and every copy goes, the frame is listed as `destroyed`. If it is sent again, it is `saved` only once it is in two locations again. If it is sent again before that record, it reads `buffered` once every store has denied it.
- **A keeper that may be behind says so.** Before it answers about runs, frames, bundles, passes or results, it reads the run's record from two locations. For passes and results it also catches up with the ledger's majority.
  If it cannot, the answer has the header `Butterfly-Behind`. A listing of runs, frames, bundles or results is then a 503, unless the request has `Butterfly-Accept-Doubt: true`, and a WebDAV listing always is. The commands and clients then ask the other keepers, and otherwise fail.
  So a site that is cut off still gives its catalog, but no command exits 0 on it. While the ledger has no majority anywhere, frames can be listed and fetched, and outputs fetched by name, but no list of results passes for whole. Nor does an output, which may have been replaced: `get --pass` fetches it and exits 3, and Python warns.
  What was done at a cut-off site alone, such as the end of a run, is not known to the other until the link is back. So unless you choose a site, the commands and clients open and end a run at one that is connected, if there is one.
- **`as_of`** is when the site last heard from the buffer that has been silent longest. Every frame that a buffer had acknowledged by then
  is below `known`, unless that buffer has since lost its disk. A buffer with a disk that it cannot open counts as silent. A run that a site has not heard of has a catalog with no frames.
- **A gap becomes a loss record** only on answers, never on silence. The stream's buffer, its standbys and every store of both sites must go on saying that they lack the frame
  for five seconds (twenty if nobody has offered it and its run is open), and then the buffers must say so once more. While one of them is away, the gap is `unknown`, and the run
  does not settle. [Give up](../docs/operations.md#drain-and-remove-a-store) a machine that will never return. A frame that arrives even later supersedes its record.
  The stores need not answer if the buffers can prove that the frame never came. A buffer can if it has run since before the run began, or if every store has answered since it started.
  For the same reason, a listing is a 503 if a site is silent, and a buffer that has restarted cannot say what it had passed on.
  Every buffer that any map has let take the stream must answer, and so must one that the keeper has never heard. A keeper records no loss while a machine has a newer map than its own.
- **A wrong frame number costs no other frame.** In an open run, each frame beyond a gap vouches for twenty seconds' worth of missing ones. A longer gap stays `unknown` until enough have come, or the run ends.
  So does a gap whose stream is still sending lower numbers. The stray frame is kept, and stands for that number if the stream reaches it. If not, end the run with `--force`. Until then the status warns of the gap, and a task that has the stray among other frames waits for those.
- **A stream has two buffers,** its own and a standby, and either takes any frame at any time. The same bytes at both are one frame, with one result. Other bytes may get 201 at the second, and are then a conflict in which nothing shows which came first.
  A refusal binds only the buffer that made it. The frame reads `unknown` until the others have denied it, and only then `throttled`. If a buffer is silent while its run is deleted, the frames that it still had return as late frames.
- **The same bytes again** get 200. If no keeper can say that a store has the frame, the buffer keeps them anew, if it has room.
- **Other bytes under a used name** get 409. A buffer that has forgotten the name (it lost its disk, two later runs have come, or it relayed the frame and has since restarted or relayed 131,072 more) and cannot reach a keeper within a second takes them, since a refused
  frame cannot be taken again. Both are then kept at both sites, the catalog lists the frame under `conflicts`, and the earlier bytes are served.
  Stores compare the checksums of new copies every two seconds, also while the run is being taken, and a conflict stays listed for good. A site that knows that the other has the earlier bytes answers 503 until it has them too.
  The earlier bytes are those for whose name the buffer could vouch, having heard from both sites, and failing that those which a store had first. No clock decides.
  If nothing shows which came first, a GET answers 409 with the checksums, and `?checksum=` or `butterfly get --checksum` gives either.
  The frame still gets one result, which may be of either. That result and the frame's line in a listing have `conflict`, and `get --pass` and `wait` exit 3. A restore takes one content, and names the other.
