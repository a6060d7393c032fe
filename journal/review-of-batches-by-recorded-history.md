# A review of the batches by recorded history

A tester held recorded histories to the promises on 79658221, where small frames travel in [spans](spans.md) and their outputs [by the batch](outputs-by-the-batch.md).
No frame was lost, and no wrong byte or second result was seen. Reading found [bug 6810](bugs/bug-6810-a-loss-record-overtook-the-question.md), which is older than the batches. The machine's load was 100 to 260 on 32 cores, and each play was made once.

## Drills of 4 kB frames

The stores logged each span and deposit, which was the only change to the build. All three drills passed their judge.

| Frames a second | Faults | Frames, and attempts | Worst added wait | Frames in spans | Outputs in deposits |
|---|---|---|---|---|---|
| 300 | Power cuts of a store, of a site's stores and of a site. A killed keeper, killed workers and a cut site | 21,000, 21,120 | 34 s, beside both recorded checks on five cores | 35,402 in 7,050 | 43,263 in 16,097 |
| 250 | The same, but all of a site's keepers and ledger members were killed | 17,500, 17,581 | 5.0 s | 23,378 in 8,234 | 33,863 in 20,259 |
| 200 | In turn, a store with 0.02 cores, one with 50 kB/s, and one with a hung disk | 12,000, 12,000 | 2.0 s | Not counted | Not counted |

So one slow store did not hold a batch up for long. The third drill read back one frame in three. Its verdict `limit` named the network of the store that had been short of processors, for 40 s after that fault had ended. We did not follow that up.
The drill's detector sends each frame alone and with no attributes, so requests for many frames were not tried here. Deposits were small at these rates.

A worker's report with other bytes than its checksum, a false size, a byte too many or another frame's name gives no result. That is now [a test](changed-tests.md#outputs-by-the-batch).

## The recorded checks

| Check and seed | Build and disks | Frames | Acts | Broken rules |
|---|---|---|---|---|
| Commands, 6811 | 79658221, on a crowded disk, beside the first drill | 2,647 | 3 | `gaps`, in 1 of 177 answers |
| History, 6813 | The same | 1,100 | 7 | `deadline`, for 57 frames, and `later-passes`, for one pass |
| Commands, 6818 | With the mend of 6810, in memory | 1,369 | 6 | None |
| History, 6813 again | The same | 1,098 | 6 | None |
| History, 6816, with parity | The same | 1,096 | 6 | None |

All three breaks began in the two minutes in which the first drill shared those cores and left its own faults up to 9 s late.

- The late results, such as 141 s against 120, followed a dark site. The two ledger members that were left were healthy by the plan, but keepers logged them as silent or without a leader. With no drill beside it, the same act cost no deadline. So we take it for starvation, which one control does not prove.
- `gaps` exited 3 and said that a site which had just restarted might be out of date. The check also demands that site's catalog, which was not printed. The exit code was right.

The checks needed `rehearsal: true` and `cluster create`. Two rules followed the changelog: a stream that joins a run owes all its frames, and archived outputs are not judged as frames. Their bytes in the archive were not compared.

## The starved drill

Its frames that were called lost after their 201 are in the entry for bug 6810. **Its keeper that gave no catalog for 19 s is not explained.** The keeper logged verdicts during that time, and saw only the killed store go silent.
The observer gives up after 5 s, and a reader may wait for one snapshot and then for the next, as at 8af883bb. The buffers' logs have some 200 handshakes that broke off, and the drill reported stalls of its own. That fits starvation, but without the history it is a guess.
