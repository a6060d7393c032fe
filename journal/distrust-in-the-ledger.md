# Distrust is a record in the ledger (bugs 879, 910, 928, 804, 205, 402)

**The problem.** `redo WORKER` listed the worker's results once, and marked those by beginning redos. It missed what it could not list: runs in their grace (879), a commit by a keeper that had not heard of the revocation (910), and old outputs that came in under a new certificate (928).

**The record.** It names a worker, one run or all, and the serials that were revoked when it was written. It covers a result of that worker if the result came before it, or was made under one of those serials.
A record by name alone was rejected, since a worker with a new certificate must be trusted again. A record by serial alone was rejected too: people redo a faulty worker's results without revoking it.

**The serial.** A lease names the serial under which it was granted, and the result keeps the lower of that and the connection's. So a new certificate launders nothing, and the holder of an old one cannot claim a newer.
Making the serial a part of the process's identity would have been shorter. But then every routine renewal would drop the tasks that are running.
The script for 928 still reported a fault after the mend, since it took every result under the worker's name for an old one. With outputs that say when their attempts began, those that stood had begun 17 s before the renewal without the mend, and 4 s after it with the mend.

**The place.** "Before" needs an order that no clock decides. A result now keeps the revision of its commit, also in its pack. A restored ledger counts from 1 again, so the number of ledgers that it replaces is put above the revision.
Redos are ordered by the same number, which mends 804. Results that were packed earlier have no place. They come first, and among themselves go by their clocks, as they did.

**What it costs.** A keeper that has seen a record refuses the commits that it covers. So a pass that began later has none, and is judged as cheaply as ever.
For an earlier pass, `wait` lists the results, and a task's inputs are all looked up. After a distrust of all runs, a keeper so reads every result that the live run's chain of calibrations rests on, once after each start.
That was not measured at full scale, where it may outlast a request. Naming the runs bounds it. A list of the workers in each pack's summary would be the cure, and was not built.

**What stays.** A redo's `distrusts` key is public, and ledgers have such redos, so it still marks its own tasks.

**Bug 205.** A result from before scopes named replacements cannot be told from one that read none. Neither has a serial. Such a result now counts as incomplete if one of its inputs has a later, unsound replacement with other bytes. A redo cures that.

**Bug 402.** With n redos of one task, judging one result looked up n results for each of n others, and searched n passes for each. An inquiry now remembers a pass's family, its distrusts, and the results of the task in hand. Bounding a chain at eight would have refused what worked before.
With 94 redos, listing a result took 28.1 ms of the keeper's processor before, and 1.7 ms after. That is one play of each, on a busy machine. The chain of 93 passes that once kept a core busy was not played.

**The tests.** `TestADistrustCoversARevokedCertificatesResultsWheneverTheyAreCommitted` and `TestPlacesAndDistrustsKeepTheirOrderThroughPacksAndARestore` in internal/keeper/resultdb, those in internal/keeper/lineage and internal/keeper/leasing, and `TestARedoOfAWorkerPassesOverNoHiddenResult` in lab/e2e.
In the simulation `distrust` is a command, given under faults and lost ledgers, and every mark is checked in the calm that follows.
