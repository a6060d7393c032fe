# Bug 406: a later pass could fill the stores

**How it showed.** A physicist's pass with outputs of 5 MB filled the stores, the frames' reserve too. The next run got no prompt result, and the smaller site none of its frames.
Cancelling the pass freed nothing. An independent review found it.

**Cause.** A store checked its reserve only for pending copies, so repair filled the other site to the last byte. Later passes stopped at the same 95% as the prompt pass. Only deleting the whole run freed an output.

**Fix.** One function, `Config.Reserve`, says what share of a store a series must leave: 15% for a later pass, and 5% for the passes that every run gets and their redos.
A store asks it for every copy, both before it begins and once the true size is known. Repair asks for no copy that would be refused, and a refusal does not count against the store, so frames keep their share of repair.

An admin gets the room back with `butterfly pass discard`. The ledger records it with the pass's cancellation, and each site deletes whatever copies it sees from then on. Results stay.
A store refuses that order for frames, files, packs and prompt outputs.

Two relatives were found while mending it. With room kept for the prompt pass, a later pass that had none could still stop it in the dispatcher.

- Each attempt that could not store its output paused its worker for up to 8 s, for every pass. A later pass's now pause it only for later passes.
- Outputs that found no room for their second copy filled the bound on uncommitted outputs, and no prompt frame was claimed. A prompt pass no longer counts those.

A pass that finds no room now also says that it is stalled, and why.

**Tests.** `TestALaterPassLeavesRoomForDataTakingAndCanBeDiscarded` plays it on small filesystems. `TestRepairAsksForNoOutputThatWouldFillAReserve`, `TestALaterPassWithoutRoomPausesNoWorkerForThePromptPass`
and `TestALaterPassWithoutRoomForSecondCopiesDoesNotStopThePromptPass` cover the rest. Each fails without its part of the fix.

**Cost.** A site whose stores are 85% full does no reprocessing, and does not fetch later outputs from the other. One that is 95% full does not fetch prompt outputs either.
There is one new message, `discard`, and a sixth field in a pass's control key. A stalled pass goes on trying, and so uses idle slots.

The simulation does not play `discard`.

**An independent tester** reran the review's script: every store kept over 18% free, and the next run had its frames at both sites and its prompt results in 0.9 s.
After a discard, `get`, `wait`, `pass resume` and `--file gains=last:PASS` all refused, a pass that read those outputs stalled and said why, and the prompt pass could not be discarded. A discard during a cut was not tried.

## The quota, and the reserve on each disk

Two things were left: one pass could take the room of all other later passes, and the reserve was a share of the store, so one disk could fill.

A copy now goes only to a disk of which it leaves the reserve. And a later pass may hold four times what it leaves free above the reserve, as a queue may in a switch's shared memory.
A fixed quota was rejected, since no figure suits both a site with one pass and a site with a hundred. A pass is counted by its name over all runs, or a range of runs would get a quota for each.
Somebody who uses many names can still come near 85%.

`TestOnePassLeavesRoomForOtherLaterPasses` and `TestALaterPassLeavesRoomForFramesOnEachDisk` were expected to fail, and now pass.

## A run's passes

One token could begin all 100 of a run's passes. Unless `passes` is set, `own_passes` is now 80. Half was rejected, since many people may share the physicist's token. `TestByDefaultOneTokenLeavesPassesToOthers` shows it.

## One share for each owner

Under eight names, one token still filled the stores to the reserve. All of an owner's passes may now hold only as much as they leave free above it, so one token stops at half of the room. The admin, and an owner with `output_bytes`, are exempt, and so is a redo that mends results.

A store does not know who owns a pass. So each permit says what part of the cluster's later outputs is the owner's, and the store takes that part of its own. Keepers work that out twice a second.

| Tried or weighed | Outcome |
|---|---|
| Four times what the owner leaves, as for a pass | On stores of 64 MB, the outputs under way took the sites to between 70 and 84%, in two plays. That is little gain for data taking |
| As much as the owner leaves | Kept. The same case ends at 48 and 51% |
| A default quota that keepers enforce | Not built. It acts a second or two late, and would make owners' new passes fail to begin |
| Stores remember the owners that permits name | Not built. A store never sees a permit of a pass that ran at the other site |

`TestOneTokensPassesLeaveRoomForOthers` shows it.

**Cost.** A physicist's pass stalls sooner: beside stores that are 75% full, a token has 5% of them. People who share a token share that. A permit has up to six more bytes.
Several owners together can still reach 85%, which is the reserve's purpose.
