# Disks that fail under a live process

**Problem.** With the filesystem under a store shut down, its site served 0 of 10 frames, while the catalog listed none missing, `/readyz` passed and `status` said
"Data is safe". The index is in memory, so the store went on answering. And a real server has dozens of disks: with a store on each, both copies of a held frame could be on one machine.
[docs/disks.md](../docs/disks.md) describes the result. Only the chosen design was built. The alternatives here were reasoned about, and not measured.

## One store a machine
| Option | |
|---|---|
| A store for each disk, and every count of copies goes by `machine` | Custody, repair, the catalog and the commit of outputs all count copies, and each would have to get it right. Keepers would watch 36 times the nodes |
| One store with all the disks, and the cluster file refuses a second | **Chosen.** Counting nodes stays counting machines, and no other package learns what a disk is |

## Telling hung from slow
A time limit on each write cannot work: one scenario slows a disk to 200 kB/s, where one 1 MiB write takes 5.2 s and a queue of them far longer. So a disk hangs when it finishes *nothing* for 7 s while a
probe waits. Writes to the page cache do not count, since they finish on a dead device too. The first value was 8 s, and was lowered so that the catalog changes well within ten.
The time is counted in ticks of the watching goroutine, not read from a clock. In two drills on a 32-core machine under a load of up to 180, no disk left service but those that the scenario broke, and one slowed to 200 kB/s stayed in.

A failed disk stays out until a restart. Opening it again by itself would, after an `umount`, begin a new disk in the empty mount point.

## Taking back an acknowledgement
Buffers already forget a store's acknowledgements when its `Boot` changes, so losing a disk changes it. That needs no new message. Its price is that keepers read the store's inventory again.
With that one line disabled, `TestABufferSendsAgainWhatAFailedDiskHadAcknowledged` fails: the site misses five frames, which keepers leave to the buffer and the buffer thinks delivered.

## Missing is not lost
Once a hung disk's copies leave the inventory, a frame that is nowhere else looks destroyed. The first rule was that no frame is called destroyed while any disk is out of service.
A large site nearly always has one, so runs would never have settled. Now the store lists what the disk had as *offline*, and only a disk that it could not open at all holds up every record.

## A buffer without a disk
The first version refused frames, and had a store keep the loss record. It was written and removed before it ever ran, for two reasons. A write that hangs may still complete, so "refused" could be untrue.
And the sites can take the frame, so refusing it breaks the sixth promise. Relaying from memory took about a hundred lines, because custody's rule for letting a frame go is exactly the rule for answering.

The frame whose write discovers the failure has been partly read. So the buffer keeps the first 2 MiB of each upload aside. In `scenarios/dead-disks.yaml`, with two buffers' disks dead for 15 s and all four hung for 20 s,
no frame was refused, and 1,794 of 1,800 were saved. The other six were sent while the drill was restarting their buffers. The worst added wait was 9.9 s.

## bad-disks.yaml
The first play failed on one read, which the drill's own observer had cancelled as it ended. With the observer mended it passed: 3,000 of 3,000 frames saved, and a worst added wait of 8.0 s.

## Cost
Each call that may touch a disk now runs in its own goroutine, so that it can be abandoned. `butterfly bench`, alternating, on a machine too busy for its rates to mean anything:

| CPU s/GB | before | after |
|---|---|---|
| 50 MB frames | 8.8, 9.4, 10.0 | 9.1, 8.9, 9.4 |
| the same, over the floor in that run | 1.19, 1.05, 1.30 | 1.07, 1.10, 1.18 |
| 100 kB frames | 57.2, 56.8 | 57.2, 56.5 |

No difference shows. The buffer's peak memory with 50 MB frames rose from 372 to about 440 MB, presumably for the heads of uploads.

**Not done.** Two different contents under one name are flagged by a store only if they are on the same disk, which placement prefers but cannot ensure. Copies that a returning disk has twice are not merged.
A buffer whose disk is merely full or slow does not relay.
