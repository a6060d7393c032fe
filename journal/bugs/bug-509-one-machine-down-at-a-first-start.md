# Bug 509: with one machine down, a new cluster gave no results

**How it showed.** An independent review found it. After a wipe, one store, one ledger member or the first keeper did not come up. Frames were saved, and none got a result until that machine ran.

**The cause.** Three things begin once in a cluster's life, and each was kept from beginning twice by waiting for particular machines.
Only the first keeper drew the incarnation. Members founded the ledger only when all had answered. A keeper gave the ledger its identity only when every store had said that it knew of no other.

**The mend.**

- *Any keeper may propose an incarnation.* Each buffer and store backs the first proposal that it hears, and a quorum elects one. Each keeper leaves 3 s to the one before it in the cluster file, but safety does not rest on that.
- *A keeper that has begun the incarnation, and has read no ledger since, knows that the cluster is new.* It begins the ledger with one store silent. After 10 s it tells the members, who then found the ledger with one of them silent.

Every other empty ledger still waits for everybody, so nothing changes for a ledger that was lost, or for a restore.

**Why that makes no second ledger.** Whatever a silent machine has from before is of another incarnation, and was already set aside on its return.
What is left is a ledger that other keepers began while this one was cut off from it, and that was then lost. The keeper still asks the stores, and refuses if one has a backup or an output.
An output is on two stores before it is committed, so one silent store can hide a result's output only if the other was emptied too, and with it every other store that had a backup.
That is the loss of all disks but one silent store's, which was always taken for a new cluster.

**What we turned down.** These were reasoned about, and not built.

| Option | |
|---|---|
| Always do without one store or member | After a real loss, that machine may be the only one that knows of it |
| The second keeper draws if the first is silent | Silence is no proof. With two incarnations, the losing machines set saved frames aside |
| The ledger chooses the incarnation | A ledger that missed a wipe would hand on the old one |

**What it costs, and what is left.** There is a new call, `propose`, and the incarnation comes one round trip later. A new cluster needs it at its buffers and stores, so they must be of this build.
With a member down, the first result is some 10 s later than usual. The cluster still waits if that keeper restarts before the ledger has begun while a machine is down, or if most of a site's stores are silent, as when its only store is.
Proposals are remembered only in memory. Two could win if a machine restarts between them, and the first keeper has told no machine of its win by the time that the second has asked them all.

**The tests.** `TestANewClusterGivesResultsWithOneMachineDown` in the simulation has the store and the keeper. `TestANewLedgerStartsWithAnyOneMemberDown` has each member in turn, with real raft, and
`TestANewLedgerIsFoundedOnAKeepersWord` has real processes. `TestTwoFoundersMakeOneLedger` and `TestKeepersThatProposeAtOnceElectOneIncarnation` play the races.
