# A review of the link

An independent review read the pipelined link for hangs, leaks and wrong bytes, and then attacked clusters on one machine. It found no lost or wrong byte.
It found two ways to wait without end, and one collapse in speed. Each has a test that failed first.

## What was mended

| Fault | How we knew | Rule |
|---|---|---|
| An old copy could stop a whole store. Its overtaking pieces filled the 64 MiB, and the piece that they waited for broke. The store's better copies then wanted nothing, for lack of memory, so it wanted credit only for backfill, and got none while other stores' live frames filled the window | Read, and then shown with a real `Allocator` | While the memory is full, broken pieces need no credit. The earlier link had this rule, and the rewrite lost it |
| A source that gave another size in one piece left a gap that no piece fills. The copy waited for ever, with its key's turn and its memory | Read, and shown in a test. No honest source does it | All of a copy's pieces must agree in size, as they must in checksum |
| A source whose disk reads 1 MB/s delivered 0.07 MB/s. A slow connection is asked for small pieces, each of which cost a read of a whole block of 64 KiB. That made it slower, until the pieces were 4 KiB | A cluster with a throttled disk | Small ranges share the verified block that they are in. A disk keeps 64 such blocks |

| A site is rebuilt from a slow disk | The earlier link | The rewrite | Now |
|---|---|---|---|
| 40 MB at 1 MB/s | 23 MB in 90 s | 6 MB in 90 s | all within 50 s |
| 60 MB at 2 MB/s, beside 20 MB/s of live frames | not run | 9 MB in 70 s | all within 40 s |

A least piece of one block would have been shorter to write. We did not try it, since a slow link needs small pieces, and their sizes were measured on the testbed.
A wrong guess: the second row's backfill counter stood at 0, which looked like starvation by rank. Those frames were among their stream's newest, and so were counted as live.

## What held

| Attack | Outcome |
|---|---|
| A route grows from 25 to 100 ms, and then the other site goes dark | No frame was missing at any look, and all 100 were then taken |
| The readout is on one site's campus, and each site in turn is wiped | Each was refilled in 3 s |
| The disks of one site or both freeze for 1.4 s, six times, under half-second frames of uneven size and a buffer of 3 s | All 400 frames were at both sites within 2.1 s. It was once 10 s. The links had no delay or cap |
| Buffers, stores and keepers are killed or paused 18 times, under the race detector, with frames of 0 bytes to 30 MB | All 360 frames were right at both sites. No node had more than 70 goroutines or 40 open files afterwards |
| Under 48 MB/s, one of a store's disks freezes for 24 s, the store is stopped, and then its other filesystem is shut down | The site lacked nothing 12 s into the freeze. The store stopped in 1.1 s. All 180 frames were right |
| A damaged trailer, on a disk of 150 MB/s | The frame had crossed at the first look, after 15 s |
| Either end of an open connection is revoked | It is cut. This is now a test |

## Open

**A slow disk holds up the store's sound one, and more than it did.** With one of two disks writing 12 MB/s, 16 of 50 frames for the other waited 5 s or more, the worst 47 s.
With the earlier link it was 6, and 13 s; with no throttle, none. From the code, a connection writes the piece that it has brought before it reads the next, and all copies from a source share its connections and its measured rate.
Nothing is lost. A cure would bound what each disk is asked for, which is a change of design.

**A run's end can be withdrawn if a new cluster is cut in two as its first run opens.** This is not the link's doing: the new block cache only changed which schedule `TestAKeeperThatMissedTheStoresLastWordLearnsItElsewhere` played, and later commits changed it again, so that it now passes by chance.
Each side began the run, and only one of them with `BeganEmpty`. That side's record is taken for a later run of the same number, so an end that only the other side and the readout had heard is dropped when they meet.
The run stays open and never settles. By `RunRecord.Merge` it is also marked as mixed, which stalls its passes. The record needs a fact that tells one life of the cluster from another, in place of a time.

## The tests that the rewrite changed

- The model's older tests kept their loads and limits.
- `TestABrokenPieceIsAskedForAgainThoughMemoryIsFull` had become weaker: it gave the store credit, where it used to give none. That hid the first fault. It now tries both.
- The simulation plays a lost ledger as an outage while damaged disks are not yet repaired. That is within the promises, which cover one damage at a time, and `mended` is used by no checker.
  It also does so after mere rot, which is more lenient than it need be. At most 3 of `LostLedger`'s 40 schedules can be affected.
