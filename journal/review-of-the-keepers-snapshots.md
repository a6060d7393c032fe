# A review of the keeper's snapshots

A tester looked on real processes for a stale snapshot that gives a wrong answer, and for a run that nothing wakes. Neither was found.
The builds were eb9165e2 and, where it says so, 4d7490ba. The load average was 60 to 430 on 32 cores, and each seed was played once.

## An idle cluster

It had two keepers a site, and no live frames. All of these held.

| Promise | How it was tried |
|---|---|
| A deletion's grace ends | After each site's first keeper was killed, after all were restarted, and after they started without the ledger. A late frame holds it up |
| A read sees the last command | Pause, resume, tag, untag, reopen, end, delete and undelete, each read at once at all four keepers: 384 answers, none stale |
| `wait` is not early | After a reopening, after lost frames turned up, and with unreadable outputs |
| Waits end at a keeper that takes over | For a run's opening, for a calibration, and the five minutes before packing. A number that is used again stalls a settled run |
| A new map reaches old runs | A quota that is lowered and lifted, archives that are added, eviction, and a recall for a pass |
| A silent store's copies are replaced | Also on 4d7490ba |
| Unreadable outputs are redone | The redo began after 13 s. None begins while the tasks' frames are out of reach too, by design, and as on 16261beb |
| The status shows old runs | A frame beyond an old run's end, and a deleted run's late frame. Also on 4d7490ba |

The script of bug 5021 held too.

## Comparing snapshots with the view

A build for this review compared, each second and for every run, the snapshot with the view, kept summaries with fresh ones, and the last snapshot with what it had said. It also looked for a run that changed without entering the queues.
About 18,000 such looks, under faults and when idle, found no difference. With one wake-up taken out, it reported 49 in half a minute.

A search of the direct calls found no path that takes the view's lock while holding it. It does not follow interfaces or stored functions.

## Recorded checks

No frame was lost, and no wrong byte, second result, false `saved` or early `wait` was seen.

| Check and seed | Frames | Broken rules |
|---|---|---|
| Commands, 6541 | 2,673 | None |
| History, 6543, with archives | 1,585 | Bug 1366 |
| History, 6545 | 1,787 | Bug 1366. A later pass took 120 s, the check's limit, while prompt results were behind. On 16261beb, under a heavier load, the same pass took over 300 s, and that play was stopped before its verdict |
| History, 6548, with parity, on the comparing build | 1,656 | A later pass took 144 s, one read got 503 from a keeper that was catching up, and one catalog got no answer in 6 s. That build does much more under the lock. There was no control |
| Verification, `runs`, 6550 | 7,398 | None |
| Verification, `passes`, 6550 | 14,040 | `held-failures`, and two checks were too busy to judge. The starved act outlasted half of `deadline`, after which its 180 failures were rightly committed as suspect. Played alone on 4d7490ba, it held |

The other parts of the verification were not played, nor a restore of the ledger.
