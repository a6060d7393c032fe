# A review of batches

A reader who had written none of it attacked [spans](spans.md), [outputs by the batch](outputs-by-the-batch.md) and the request for many frames, on real processes.
No frame was lost and no answer was wrong. One test had broken: a pattern of `TestSabotageIsCaught` no longer matched, which only a full run would have shown. `TestSabotagesStillFit` now checks the patterns in every run.

| Attack | What happened |
|---|---|
| 128 names twice in one batch, with other bytes; bad numbers, checksums and attributes among sound frames | Each had its own answer. Both sites have the content that was acknowledged |
| 200 names at two buffers at once, every tenth with other bytes | Both sites list exactly those 20 as conflicts, and all 200 have a result |
| 257 frames; 2 MiB, and a byte more; a body that ends early; a connection closed between two frames | 413, 201, 413 and 400. The names of the refused and cut batches stayed free |
| Four poison frames among 1,024 | Only those failed. Each of the outputs that we read, a third of all, had its own frame's digest and attributes |
| A drill of 200 frames of 4 kB a second: four power cuts, of stores, buffers and both sites; a hung, a full and a failed disk; rot; a sag to 2% | It passed. 435 of 8,000 frames were recorded as lost, and the judge found none of them acknowledged and lost without cause |
| The C++ and Python senders and `send`, with a buffer, store, keeper or worker killed or paused about twice a second | In two plays, all 4,500 and 1,800 frames were saved with one result each, and `verify` passed. In the second we also checked each output's checksum |
| The same senders, with small buffers and all stores paused for 10 s | All 3,000 frames were saved, with one result each |
| A flipped bit in the first, a middle or the last byte of small copies, and in each that crosses a chunk's end | All 98 were replaced within 9 s of setting a period of 8 s. So were all 44 on a disk that 8af883bb had written |

A third play of the kills, at a load of 360 and with a stalling disk, ran out of our time after its senders had ended well. We did not see the buffers fill in the play with paused stores, and did not call an order off on purpose: the code for that was only read.

**Do the new tests fail without their changes?** Five did: with no sync in a round (four tests), no checksum in a survey, none in a span, no spans at all, and the first frame's answer given to a whole batch.

## The wait through a dead store and a sag

The worst wait of one drill had gone from 5.9 to 11.5 s on a crowded machine. We played `many-frames` for 20 s at 1,200 frames a second, with its kill and its sag, on 32 quiet cores, three times each in turn. All six passed, and we saw no regression at this rate.

| | 1b4e4671 | 9b9c0a12 |
|---|---|---|
| Worst added wait, s | 5.41, 5.26, 5.57 | 3.27, 2.70, 3.06 |
| Its p99 | 1.62, 1.46, 1.49 | 1.70, 1.19, 1.24 |
| Median live transit | 0.36, 0.31, 0.35 | 0.35, 0.36, 0.40 |
| CPU seconds, with the drill's own | 599, 585, 565 | 508, 499, 486 |

On five crowded cores both builds failed three plays of three, at 150 frames a second.
