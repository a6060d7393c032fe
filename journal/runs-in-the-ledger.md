# A run's life is one record in the ledger

**Problem.** Either site could change a run's record, and copies were merged field by field. Bugs 207, 813 and 837 stayed open after two rounds of mending, because different histories left the same records. Their scripts in lab/known showed it.

**Decision.** `m/record/RUN` has the streams, opening, end, settling and deletion. `Watcher.DecideRun` is the one way to change it: catch up with the majority, take the queue, take one step, compare and swap. A later copy replaces an earlier one whole. Without a majority, an opening or a first end is a request that never changes. It travels with the copies until it meets a record that answers it.

## Choices

These were reasoned, and only the chosen ones were built.

| Question | Options | Chosen, and why |
|---|---|---|
| A queued end is longer than the ledger's | The first wins; the longer wins | The longer, with an alarm. It hides no gap, and it is what the manual promised |
| That very length was given and corrected meanwhile | Drop it as a late twin; take it; record the doubt | The correction stands, with the alarm, and `wait` exits 3. The first draft dropped it silently, which was bug 837 with the sites exchanged |
| The status of a queued end | Always 202; 202 only at a site that is alone | The second. Once two locations have the request, every connected keeper hears it, and programs have always had 200 for that |
| A correction with no majority | Queue it too; 503 | 503. A chain of queued commands is a second merged record |
| May a queued end cause loss records? | No; yes | Yes. A loss still needs every machine's denial, and an end that loses takes its records with it. So a cluster with no ledger lists its runs as before. Passes are not complete, and there are no bundles, until the ledger has the end |
| Does a command wait for the ledger's backup? | Yes; no | Only a deletion does. The copies in two locations are the backup, and full stores must not stop run control |
| Does `read-run` go? | Yes; no | It stays. It is how a keeper confirms a catalog with no majority |

## One rule for restores and for the migration

A copy can be ahead of the ledger after a restore, and every record of f8cda1f is. In both cases a keeper has the ledger take the latest copy up. If a copy turns up after the ledger has moved on, its opening and its end count as requests. So the migration has no command, no state and no last step, and it needs none of the old merging: old records are ordered by what could only grow in them.

Two things do not follow the versions. A purge outranks any record without one, since it cannot be undone. A grace is never taken up from a copy, since the step that was lost may have withdrawn it.

`lab/upgrade` kills the keepers during the migration, demands the release's answers, and then gives a site its old disks back.

## A wrong guess: bug 1386

We took it that a cluster whose founding is never guessed needs no mark for two runs of one number. But `ledger recover --join` still makes them one, and `wait` then exited 0 with the older run's results. A restore that joins now marks the runs as forked. In such a run a conflict stalls the passes, and so does an opening that was queued on empty disks after its end. A new cluster is never forked, so bug 846 stays mended. The cost is that a restore with a loss also stalls an old run that had a conflict before. `TestAnOldRunsResultsDoNotPassForTodaysAfterAJoin` tests both signs.

## Bug 1401: the mark came after the restore

`wait` exited 0 with the older run's results 0.2 s after the join. The restore only queued the mark in one keeper's memory, and the stall took further commits. The test had waited for the stall. It now kills the keepers as soon as the restore has answered, and failed in both its cases.

The restore now writes each run's marked record before it gives the ledger its identity (`results/fork.go`). That was not enough for a run that nobody opened, since its conflict shows only when stores have compared checksums. We considered waiting for that comparison, in the restore or in `wait`. Both miss a new frame that is only in a buffer, and an old frame that the disaster destroyed while its result survived.

So no bytes are compared. Before the machines are stamped, the keeper reads their inventories, and queues on their disks a `Join` with the lowest number that they took of each run. The run stalls if the restored ledger had ended it, or has a result at that number or above. A keeper that dies halfway loses nothing, since the next restore finds the request.
A run that merely went on through the disaster does not stall, unless its detector sent a processed frame again or its streams are out of step. That costs one `pass accept-parameters`.

## Costs and limits

- An opening makes two writes to the ledger in place of one, and an end makes one in place of none. The time was not measured.
- A run's parameters are in the ledger twice, so the bound on all records went from 256 to 128 MiB. Runs that nobody opened have a bound of their own (bug 404), so that stray frames cannot keep a run from being opened.
- A reopening that only a late copy has is not taken up. The run stays ended, and further frames raise the alarm for frames beyond the end.
- A plain HTTP end or reopening without `Butterfly-Version` is still carried out whenever it arrives (bug 835), since ending, reopening and ending again is what plain programs do. Only a withdrawn length that would leave frames out gets 428.
