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

**Not done.** Copies that a returning disk has twice are not merged.
A buffer whose disk is merely full or slow does not relay.

## How a disk is judged, and where copies go

This is the detail behind [docs/disks.md](../docs/disks.md).

A disk works if real writes work. The first write or sync that fails, for any reason but a lack of room, memory or descriptors, takes it out of service.
Each disk is also probed every second: a block is written, synced and read back. That finds out a disk that nothing else uses, and never overrules a real write.

A disk's directory is opened once, and all its files are reached through that handle. So nothing that is later mounted at its path can be changed by mistake.

| The disk | is told by | leaves service | returns |
|---|---|---|---|
| has failed: I/O errors, or a filesystem that is shut down, read-only or gone | one failed write, or a probe that fails on three different blocks | within about a second | when the node is restarted |
| is not mounted | [`mount_check`](../docs/cluster-file.md#keys), at the start | it never enters, and nothing is written there | when it is mounted and the node is restarted |
| is mounted over, or moved | its path no longer leads to the directory that was opened | within about a second | when the node is restarted |
| hangs | seven seconds in which a probe waits and no write or sync finishes, or in which one read, write or sync is stuck while others finish | within about eight seconds | when that one, the probe and all waiting calls have finished |
| is slow | writes that take over a second | no, but new copies avoid it | |
| is full | its free room | no, but it takes no new copies | |
| has a bad sector | a read that fails twice, with any error, while the probe passes | no; that one copy is replaced, or taken back if it later reads right | |

The seven seconds are counted in ticks that the process has seen, so pausing or starving it condemns no disk.
A disk that needs longer than that for one write counts as hung, but a long queue that moves does not. So on a disk that finishes other calls slowly, one is stuck only once it has been the oldest for ten times as long as they take. A write is about a tenth of a second of what the disk has lately managed, and between 1 and 10 MiB.

When a disk leaves service:

- Its copies leave the inventory. The catalog lists them as missing, and repair replaces them at once from any good copy, an extra one included.
- They are no witness for dropping another copy. Buffers forget what the store has acknowledged, as after a restart, and ask again.
- Calls that wait for the disk give up with an error. Calls that do not need it never waited.
- A frame that is nowhere else is `unknown`. It gets no `destroyed` record, since the disk may come back.
- `butterfly status` names the disk and the reason, `butterfly_disk_in_service` is 0, and [an alert](../docs/runbook.md#storediskoutofservice) fires.
  `/readyz` fails once the node has no disk left. Keepers then treat a store as gone, without waiting for `store_grace`.

A hung disk may return with copies that were replaced meanwhile. The site then has some frames twice, which costs only room.

A new copy goes to a disk that has room and is not slow. Among those it is drawn by free room, so that disks fill up together. Each 64 frames of a stream
draw the same disk, so that what goes missing with one is a few ranges. But a disk is passed over if another would finish the copy a quarter of a second sooner,
going by the rate of its recent writes. So under load all disks work at once, and a slow one gets less.

The parts of a copy that arrive during one write make the next, up to 10 MiB. Reads are of 1 MiB. `butterfly-lab bench --disks` measures a store on your own disks.

A copy's room counts as taken from the moment that the copy is begun. Copies leave 12 MiB of each disk free, and a hundredth of what they take,
so that a full disk can go on writing records and deletions. The room that `butterfly status` and the metrics show is what is left beyond that.
Keepers give each record to three stores that have room, whichever full ones they pass on the way.

Records are written to the first three disks in service, and count as durable once one has them. Each disk has a scrubber of its own.

A disk may break, hang or fill at any point of a frame, so a buffer keeps each upload in memory until it is answered. Those without a `Content-Length` share as much memory as its capacity. One beyond that gets 500 if the disk fails under it. A buffer that is already relaying reads on with one of them at a time, and the others wait.

Whatever the reason, a frame that is not answered 200 or 201 counts in `butterfly_buffer_turned_away_total`.
For the next ten seconds `butterfly status` warns that frames are being turned away, and quotes the latest answer.
