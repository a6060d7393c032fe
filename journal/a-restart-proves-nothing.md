# A restarted machine proves nothing

**The problem.** Any machine may come back with an old disk, and cannot tell. Two rules still took a disk's word.
A restore trusted a note on each store, which an old disk has too ([810](bugs/bug-810-recover-misses-lost-backups.md)). And keepers took up a ledger whose members had all restarted, while the stores that knew better were silent ([701](bugs/bug-701-lost-history.md)).
Both gave frames second results. Only memory cannot be old, so both rules now go by that.

## The restore

| Option | Why not, or why |
|---|---|
| Refuse if a keeper and a store are both emptied | Built earlier, and undone for a test. It also trusts a keeper's old disk |
| Refuse whenever any keeper has restarted | Sound, but a keeper's restart is common, and stores that ran throughout prove as much |
| Keep each store's enlistment in memory, for one boot | Chosen. It is the old rule with the disk taken out, so a restore still outlasts one lost store and every keeper |

A keeper enlists a restarted store within a second, for as long as the ledger works. So only restarts around the ledger's loss count.
The store's note went, and with it the keeper's file `ledger-stored`, its synced write before each result was shown, and the search of undecided outputs. We did not measure what that write had cost.

**The cost.** A ledger that is lost in a power cut or an upgrade needs `--accept-loss`, though nothing is lost. That makes bugs [867](bugs/bug-867-backups-lost-with-the-ledger.md) and [4124](bugs/bug-4124-a-ledger-lost-in-the-upgrade.md) intended.

**The simulation** used to skip a play whose restore was refused for good. Its operator now fetches the members' disks, which is the manual's first step, and the play goes on under every promise.
The judge breaks a play in which a restore succeeds although a keeper and a quorum of stores have restarted, or is refused with no such cause and no destroyed backup. `--accept-loss` is still played only on real processes.

**Keepers with new names** ([4161](bugs/bug-4161-a-restore-locks-new-keepers-out.md)). If the map in the backups lacks the keeper that restores, it goes by that map's successor, with the keepers of its own file.

## The ledger that has restarted

A member starts *unchecked*. A keeper that finds most members so must hear enough stores to meet every backup, compares the ledger with those, and then tells the members. A member that starts beside a checked majority is checked too, so restarts one at a time need no store.

| Option | Why not, or why |
|---|---|
| Ask the stores at every load | A keeper that restarts beside a dark site would give no results |
| Record the members' lives in the ledger | The same proof, but a keeper must run to renew it at each restart |
| A flag in each member's memory | Chosen. The members already survey each other |
| Let `--accept-loss` end the wait in place | Second outputs would share names with the first, unmarked. The restore marks them, so that is the way out |

**The cost.** After a power cut, two silent stores stop results, or one in a cluster with fewer than three a site. Beside a dark site, two members that restart at the same moment do so too, even in different locations.

**The limit.** If the ledger goes back together with every keeper and store that knew better, all disks are as after a power cut at that earlier time. Refusing that would mean an operator after every power cut, who could know no more.

## A load that outlasts a compaction (bug 6022)

A second reader suspected that a keeper could never load a ledger whose pages take over two minutes, since all were read at one revision. `TestALoadOutlastsCompactions` compacts between pages, and failed at the second.
Each page is now read at the newest revision, and the watch brings the earlier ones up to it. That costs a round trip for each page, and nothing for a ledger of one page. A longer history would only have moved the limit.

**Tests.** `TestARestoreOutlastsOneLostStoreAndRefusesIfAnotherRestarts`, `TestALedgerThatHasRestartedWaitsForTheStores` and `TestARestoreListsKeepersWithNewNames` on real processes, and `TestARestoreIsRefusedAfterAPowerCut` in the simulation.
