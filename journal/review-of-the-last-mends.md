# A review of the last mends before 0.2.0

All of this was played on real processes, on three cores of a crowded machine.

## What broke

**[Bug 7020](bugs/bug-7020-a-cure-that-repeats.md) is open.** If a cancelled prompt pass owes a result before its last span, a rolling calibration's cure repeats for ever.

## What held

| Mend | Tried |
|---|---|
| 6820 | Seven settled runs got lost frames again: with no fault, with three of four keepers paused, beside restarted keepers that were behind, across a deletion and a corrected end, slowly, and with all keepers killed and one emptied. Each run's last events matched `run list`, and none came after that |
| 3947 | Three runs with rolling calibrations. The printed cures made the later runs whole when the first run was in its grace, when its pass was cancelled with the last span owed, and when the middle run's pass was cancelled |
| File names in `send` | Names that are not UTF-8 or too long, in arguments, directories and patterns, and `--follow` across a restart. Every frame came back with its bytes and number, and each name that was left out had a warning |
| 6581 | An uplink of 1.2 times the rate, with all disks of one site at 1.1 times. No frame was refused, and the live p99 was 6.9 s |
| 6580 and 6582 | Two slow links of three, with a source that was slow for 25 s and a store that was killed during the catch-up. No frame was refused or lost, and no result was late |

The tests of 6820 failed with each of four parts of its mend taken out, and so did the test of 3947 with each of four.

## Seen, and not traced

The last drill caught up in 64 s, where the link allows 20. For 50 s after the source's link had recovered, keepers still named that store.
A second play with no kill, on two cores, took 95 s, and 15 results were up to 1.2 s late. Both had only three slots at each site, which is too few for that load during the cut. With sixteen slots, no kill and three cores, it passed and caught up in 38 s.

The first plays of both drills shared three cores with each other and with two more clusters. The machine stalled about 30 times, and both failed, with 121 of 640 and 120 of 420 frames lost after requests that timed out. The table has their second plays, each made alone.
