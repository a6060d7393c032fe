# Judging a disk by the real thing

**Problem.** An independent review broke running clusters in ways that had one thing in common: something stood in for the fact. A path stood for a disk,
a probe for real writes, and last second's free room for what was left. Each fault was played again after the mend, with the reviewer's own script.
Only the chosen designs were built. The alternatives below were reasoned about.

| Fault | Before | After |
|---|---|---|
| Two stores' disks are mounted 4 s after the stores start | 36 of 40 frames gone for good | no file unlinked, and none of those frames lost |
| A buffer's free blocks give I/O errors, and the probe's do not | 60 of 60 PUTs answered 500, under "Data is safe" | 60 of 60 relayed, under an alarm |
| Three of a site's four stores are full | `saved_prefix` stopped, and a deletion freed nothing | it kept up for 200 s, through a checkpoint on the full disks |
| A 220 MB frame at a buffer with no disk | 500, three times | 201 in 2.0 s |
| One bit flips in a trailer | 80 reads for 8 pieces | at most 24 |
| A second gap, while the first is searched for | `unknown` for 40 s | each gap waits its own 20 s |

## A path is not a disk
The store numbered a new file, found that the name existed on the disk that had just been mounted, and cleaned up after its failure by removing the file.
Now the directory is opened once as an `os.Root`, and the lock, the owner file, the revocations and the copies all go through it. A file whose creation failed is never removed.

The handle alone would have the store write beneath the mount point for ever, where its next start finds nothing. So each sync of a directory also compares the path with the handle,
and a mismatch fails the disk. We did not make the node open the new disk by itself, since a disk that appears under a running store is a mistake that somebody should see.

`mount_check` is Swift's rule: the directory is a mount point, or it is not used. The old check refused only the root filesystem and other listed disks, and so passed `/data/0`
when `/data` was mounted. Allowing a directory inside a mount has the same hole, so the example's `/data/store` became `/data`.

## Can the probe go?
Not wholly. An idle disk has no real writes, and a failed read needs a second opinion before a copy is called corrupt. Rewriting the log's end in its place would need the turn of commits,
which the reader of a damaged page already has. What went is its power to acquit: a failed write used to ask the probe, and now fails the disk.

The price is that one bad write takes a whole disk out until a restart. Drives remap a bad sector when it is written, so a write that fails all the same is seldom the last.

We hoped that this would let the handling of a log append in doubt go. It stays, because an append can also fail for lack of room, and the disk then goes on.

## Room
The log's 4 MiB reserve is used up once and for all unless a checkpoint can replace the log, and a checkpoint needs room. A larger reserve would only have put the fault off.
So copies now leave 12 MiB and a hundredth of their bytes free. For a disk that something else has filled, keepers count only stores with room among a record's three,
and the store carries out a purge even when it has no room to record it.

One worker filled a site's stores by beginning many uploads at once: each was checked against the same free room. Room now counts from the moment that it is promised.
That alone would still let uploads that never end take 95% of a store, so they may be promised only half of what is left. Cancelling uploads when a frame needs their room
would be exact, but needs a way to interrupt a read from the network. A worker that really sends its bytes is still bounded only by `max_output` and the 5%.

## A frame that is answered 500
A `throttled` record would be wrong: it makes a repeat fail with 410, and the detector has just been told to repeat. Calling the frame lost at once would raise an alarm for each repeat that succeeds.
So the buffer's record only says that the frame was sent. The catalog then knows of it, searches for it as for any gap, and gives the reason `buffer_failed` if it is nowhere.

## What we got wrong
- A filesystem that could not be asked reported no free room. That was harmless until room decided refusals: a dead disk would have passed for a full one, and its buffer would have refused frames that it could relay.
- The first version counted a stalled upload twice, as promised and again once the filesystem had allocated it. Half of a store then looked like all of it, and the reviewer's script still kept four frames out.
- The error of a real write is longer than the probe's, and the status line cut off "input/output error". A cluster test caught it.
- The simulation's seed 20814 failed after the first change, which made a restart one sync shorter. Without any change, ending its wipes 1 to 8 ms sooner failed it in 4 of 8 plays.
  A later count, of 12 such plays, was 10 without these changes and 5 with them. So that schedule passes or fails by luck, and it is **not mended**:
  after the wipe the link starts cold, the first frame takes 2 s to land, and the full buffer never makes that up.
- Seed 1259 then failed, and did so in 3 of 12 such plays, against none before. Its buffer refused a frame at once, a moment before extra copies would have made room, because it waited
  only if it had lately let a frame go. It now waits if a store has lately taken a copy.
  That did not mend it wholly. With its early faults moved by some milliseconds it still refuses a frame in 4 of 48 plays, since the wiped site takes its first copy only 6 s after it is back.

## Tests that changed
- `TestANewDiskNeedsAFilesystemOfItsOwn` became `TestADiskMustBeMounted`. It refuses all that it refused, and also the two cases that it used to allow.
- `TestOutputsLeaveRoomForFrames` no longer lets one output take 40 of the last 50 bytes, and bounds unfinished uploads.
- `TestIdleDiskThatFailsTakesOnlyItsOwnCopies` expects the free room less what is kept back.
- The independent check's cluster has `mount_check: false`, since its directories lie inside its mounts. It accepts `buffer_failed` only for a frame with a PUT that was not acknowledged.
