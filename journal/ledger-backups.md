# One way to restore the ledger

**Problem.** An independent review found three wrong answers in [the first restore](ledger-restore.md), each on a running cluster.

1. Corbel was dark while the other two locations lost their ledger disks. The members started from Corbel's log, Corbel's keepers knew no better, and 40 frames got a second result.
2. With keepers restarted, a restore guessed results from outputs. A failure has no output, so four committed failures became successes, and nothing said so.
3. An export from before a wipe was imported over today's results.

A restore had four sources: keepers' memory, an export, packs and outputs. Each knew something else, and the faults lay between them.

## Where the backup lives

| Option | |
|---|---|
| The best member that is left, as with etcd's `--force-new-cluster` | It is the first fault, made official. With every member empty there is nothing |
| Each keeper's own disk | The third script empties keepers and members together, and a keeper is meant to need no disk. A hung disk would stop it |
| A small output for each failure, and guessing as before | It keeps the guess, which loses attempts, order, and the state of passes, and cannot choose between two undecided outputs |
| The mirror, put in the stores once a second | The last second's results are shown and then lost. That is worse than guessing, for those that have an output |
| The stores take each change before the mirror does | Exact, but claims and takeovers would wait for a store's disk |
| **The stores take each change before a reader sees it** | Exact for all that anybody has seen. Only readers wait |

Only the last was built. The fourth was tried as a two-line change to it, and gave a second result in 2 of 16 simulated losses of the ledger; the last gave none in 40. A backup is the ledger's own keys, so a restore needs to understand only the three kinds that speak of revisions,
and a new kind of key is restored with no new code. Stores keep backups as notes, so a wipe sets them aside with everything else. No file is left for an operator to mistake.

The price is a wait for one synced write at two stores, and under load up to 50 ms more, between a commit and its being shown. We have not measured that on the testbed.
At first, results were shown without a backup if no store took it, since hiding them would turn full stores into an outage. We [took that back](#a-failed-backup-no-longer-releases-readers).

Packing a slow pass every five minutes served only the old restore, and went with it.

## A large ledger's backup was stuck for good
A backup had 5 s in all, and any failure made the next one full. In `TestAThousandRunsWithLargeParameters` under the race detector, both keepers ran out of time at about 650 runs (44 MB).
Every later backup was then full, and too slow, and each opening of a run took 3 s. Reading the code found a second wall behind that one: no message could exceed 64 MiB, so a larger ledger could be neither backed up nor restored.

- **A backup has no time limit.** A call already fails when its store is silent, and a store's write fails when its disks make no progress.
- **A failed increment is tried again**, with the changes since. A store may have kept the first try, so of two that begin at one revision a restore takes the longer.
- **The periodic full backup runs beside the increments.** It is of the keys as of the last *stored* increment, so the chain always goes on from it. An increment takes the lowest number that no restore needs.
  Only the first full backup after a load holds up readers, since there is no chain without it.
- The two calls that carry backups may be 1 GiB long. That moves the wall, and does not remove it. Cutting a full backup into parts would, but a keeper that has restarted does not know which parts it may overwrite.

Our first mend let the backup go on, but still let readers go after 5 s. That keeps a real loss, which we found when asking why `TestGrowingAndRestoringTheLedger` had once lacked 3 results after a restore on an overloaded machine.
Stores that were only slow let results be shown with no backup. If keepers and ledger were lost then, the restore lacked those results and had no doubt. `TestSlowStoresLoseNoResultThatWasShown` shows it.
That run's logs were not kept, so this is a cause that fits, and not a proven one. Readers now wait for as long as a store makes progress. The same loss remains if every store *fails* at that moment.

The thousand runs then passed under the race detector, in 200 s on a busy machine.

The change also shifted the simulation's random draws, and a story then showed a fault that has nothing to do with backups. In a new cluster, a keeper opened a run before it had heard the incarnation, and was cut off.
The other site opened and ended the same run. When they met, that end was taken for one from before a wipe, and the pass stalled. A record that was opened *after* the other began on empty disks now counts as the same run.
If the other site only saw frames and an end, and no opening, the false alarm remains.

## The thousand runs, again
CI then failed in that test after 291 s, when a store was silent for 4 s. We guessed at something quadratic. Profiles of each node found one such thing, and it was the smallest cost:

| Cost, without the race detector | Mend, in `9c4beb99` |
|---|---|
| Each opening waited out the 50 ms between backups: 55 of the test's 85 s | A command does not wait for others to share its backup |
| Every backup had each pass's parameters in full, so a store held up to 350 MB of notes. It copied them all at each checkpoint and at each look at one of them | A pass is deflated in the ledger, and notes are read without a copy |
| Listing one run's passes walked all passes: 12% of a keeper's processor time | The mirror keeps them by run |

Under the race detector one such copy runs for seconds, which fits the store's silence, though we did not catch it in the act. On a shared machine the test went from 101 s to 50 s, with some 15 s of building in each.
With the race detector it took 219 s before the deflation and 143 s after it, and passed in 166 s on a machine loaded five times over, where no store stalled for more than 1.5 s once the cluster had started.

The test's parameters are one repeated letter, so deflation does far more for them than for real ones, and the test no longer makes a backup of over 64 MiB. The rest of its time is linear: 71 MB of run records go to each node.
Backups of hundreds of megabytes would still stall a store's checkpoints. They would have to leave its index for files of their own.

## A failed backup no longer releases readers
Five [seeds](seeds-that-fail.md) ended in a restore that refused for good. The ledger had been lost while keepers read a pack from it, which failed their backups, which released their readers, which made them doubt themselves.
The same release could lose a shown result without any doubt, if the keeper restarted first.

| Option | |
|---|---|
| Release readers only if the *stores* fail | Ends the stall, but keeps the wrong answer and the doubt |
| Put the packs in the backup | A day with a site dark would put most of a gigabyte in every full backup |
| **Never release them** | One rule, and no doubt. A keeper whose backups fail answers 503 |

Only the last was built. It needed four things that we had not foreseen.

- A backup that fails today may succeed just after a restore has read the stores, and would then show results that the new ledger lacks. So the restore's question to each keeper also stops it from showing more.
- A reader that waits through a restore holds a result of the old ledger. It now gets 503.
- Packs went only to the keeper's own site. With those stores dead, the keeper listed a result 37 s late. They now go to the other site if they must.
- Only a deletion makes room in full stores, so it is made even when it cannot be acknowledged.

The price is an outage of reading if every store of both sites has under 8 MiB free, for results that are new or were read afresh from the ledger. No output can be stored by then either.

## A ledger that was begun twice
An empty ledger was begun unless a store held an output or a pack. In seed 115675 the lost one had passes and no output yet. Now that nothing is shown without a backup, the test is whether a store has one, which also needs less code.
Its direct test found that a pass could be acknowledged before a new ledger had its identity, and so before any backup. That waits too now.

In that seed one keeper had never run, so no store had a backup by it, and the restore refuses. We thought of dropping that doubt when no backup names the keeper. But a site that worked alone and was then destroyed looks the same,
so the doubt stays, and the simulated operator accepts this one where the keeper has truly never read a ledger.
One window is left. If a new ledger is lost between its identity and the first backup, its keeper refuses the next one until its `ledger-seen` is deleted. It has shown nothing by then.

Two known faults were left, since each needs two locations to lose or roll back their ledger disks, and [the promises](../docs/promises.md#the-fine-print) now name them. A rollback whose every witness is silent cannot be told from a dark site.
And after `--accept-loss`, repair can take a first output for a copy of the second. Mending that would put checksums in every inventory.

## What an independent review found
- With every store full and the keepers restarted, a finished run's results all got 503, though the stores had their backups. A run must be read before it is archived and deleted, so the cure needed what had run out.
  A keeper now goes by the marks of the backups that it finds. Its own next backup would prove no more.
- A restored ledger uses again the number of a pack that no backup named. A keeper took the new pack for the one that it had stored, and after a second restore, results that it had shown could not be read.
- Only two stores of a site have its backups. With those, the keepers and the ledger wiped, a new ledger was begun unasked, and all 10 frames that were left got a second result. Outputs count as proof of a ledger again.
- At a first start, a keeper that had read the ledger just before another began it found that one's backup, and for 5 s called the ledger lost.
- `run delete` beside full stores works, but tried for 73 s and then blamed the ledger's majority. Only the message is mended.

## A majority that has lost its disks
The guard used to go on once every member had answered. Now it does not if most are blank and one has committed something.

- We first thought of "one is not blank". A power cut just after the first election leaves one member with one entry, and that cluster would have needed an operator. So the test is a *committed* entry beyond the list of members.
- A member's term cannot tell an emptied disk from one that never got an entry, since a fence raises both.
- Members cannot know that a majority was *rolled back*: it looks like one old location and one that lagged, which must heal by itself. A keeper can know, and now closes the ledger to the others.
  That is a race with their first commit, which needs a claim and a frame's work first. If they win it, the backups show two histories, and a restore says so.
  Asking all keepers before each load would have ended the race, but made every election wait for a dark site.

## Tests that were replaced
- The guard's model demanded recovery in every calm. With the new rule, seeds 158 (3 members) and 133 (9), beyond the usual 100, did not recover: one location had heard nothing since the first start, and another was wiped.
  No member can tell that from two lost locations, so the model now accepts a wait when most disks have no entry at all. 1,500 seeds of each size pass.
- The tests of exports, and of results from outputs, went with those. Their successors demand more: every result as it was, in its order, failures included, with no keeper's memory.
  The independent check's two acts with an export now lose an already restored ledger instead.

The saved schedule `random-20814` failed once with this change: a frame was refused 8.3 s after a site's return, where 8 s are allowed. It plays a buffer that stays 99% full. With 32 other seeds, the code
before this change broke the same rule twice, and with 8 of those the code after it broke it once. So any change in timing can tip that schedule, and the fault that it guards is not wholly mended.
