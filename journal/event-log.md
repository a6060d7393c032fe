# The log of events

## The problem

A shifter came in the morning after an outage and 3,970 late results, and the dashboard showed neither. Three runs after 963 frames were lost, it said "Data is safe".
A service could follow only the results of a run that it already knew.

## Options

Only the last was built, so the others have reasons and no measurements.

| Option | Why not |
|---|---|
| Each keeper keeps a log, and readers merge | A cursor would be a vector, one fact would be logged once for each keeper, and a lost disk loses events |
| The code that makes a change writes its event in the same transaction | That suits an opening or an end. But settling, completion and losses are conclusions, with no transaction, and run control would contend for the log's head |
| One elected keeper writes | The handover needs all that the last option needs anyway, and adds a pause of one ledger session |
| A key for each event | A restore writes each key in its own transaction: 65,000 round trips, against 577 for pages |
| **Every keeper compares the facts with what the log has said, and appends by compare-and-swap** | Chosen. A keeper may stop anywhere, and no other code knows of the log |

What has been said of each run is stored apart from the events, in 64 buckets, since it must outlast them: otherwise a restart would log a year's runs again.

**Verdicts pass, so they cannot be compared later.** A keeper notes each change with its time, on its disk if the ledger is away. Two keepers of a site see the same change a second apart, so a note counts only if it is newer than the log's last word on that topic, and differs from it.
Comparing levels alone would make two keepers that disagree take turns for ever. Comparing changes alone would leave a warning standing when its keeper dies. So the level is compared too, but only when the last word is the keeper's own, or a dead keeper's.

**An upgrade.** A baseline written with the first event would race with a new cluster's first run. A run's record already says whether an earlier release began it (`JoinersOweAll`), so such a run is taken as said when it is first seen.
An old run that is ended within a second of the first keeper's start may therefore get no `run_ended`.

**A restore.** Refusing every older cursor would make services see the whole log twice after a restore that lost nothing. Each event keeps the tag of the ledger that logged it, so a cursor is refused only if that very event is gone.

**Late results** are marked at the commit, and counted in the packs' summaries. Working them out from `closed` and `committed` would read every pack to list the runs, and would change with `deadline`.

## Wrong guesses

- Every start of a keeper logged "Results cannot be committed here", for the seconds before it had read the ledger. A keeper now notes nothing until it has reached the ledger, or has run for two sessions.
- A restarted keeper calls most things fine for some ten seconds, since its verdicts need history. That would have ended an outage in the log, so its first "fine" waits for 30 s.

## Measurements

These are from `BenchmarkLog` in keeper/events, on three cores of a machine that others were loading, with a full log of 65,536 events.

| | 20,000 runs | 200,000 runs |
|---|---|---|
| Bytes in the ledger, and so in each full backup | 0.75 MB | 1.18 MB |
| A keeper's look each second when nothing has changed | 55 µs | 55 µs |
| Making one append, without the ledger's round trips | 13.5 ms | 5.8 ms |
| Listing the whole log | 2.1 s | 0.24 s |

The first column's last two figures were taken while other tests had the same cores. The listing is the same work in both.

`BenchmarkIdle` with 20,000 runs could not tell the builds apart on that machine. Old and new ran at the same time, and the new keeper first logged all 80,000 events of those runs.

| Cores of an idle keeper | Before | With the log |
|---|---|---|
| One of each, at a load of 84, after the usual wait of 81 s | 0.057 | 0.069 |
| Two of each, at a load of 370, after a wait of 141 s | 0.091, 0.213 | 0.121, 0.130 |

The first pair may have caught the end of that logging. A cost of a hundredth of a core is not ruled out, so this wants repeating on a quiet machine. The cost while frames flow was not measured: it is one more summary of each changed run a second, and a comparison at each commit.
