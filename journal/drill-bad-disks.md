# Rehearsing disks that die under a live process

Every drill passed while a store whose filesystem had failed went on listing frames that it could not serve. No fault broke a disk and left its process
alive, and each store had one disk. The rig now plays `fail_disk`, `hang_disk` and `disks`, and the judge knows what they excuse.

## How to hang a disk
Writes and syncs must wait, and then complete. Only the last option was built; the others were reasoned about.

| Option | For | Against |
|---|---|---|
| Suspend a device-mapper target | it hangs reads too | this kernel is built without it |
| A blkio limit of 2 bytes a second | `slow_disk` has it already | buffered writes still return, and the limit outlives a killed drill |
| An image served by FUSE | the kernel cleans up after a dead server | all of a node's I/O would pass through the drill, in every scenario that might hang it |
| **Freeze the filesystem** | it is what an operator would try by hand, and every write waits | it syncs first, and it outlives whoever asked for it |

A writer that waits for a frozen filesystem cannot be killed. So a drill that died would leave its nodes, their mounts and the loop devices for good. Each freeze
is therefore made and held by a guard process, which gets SIGTERM when its parent dies, and thaws. It does not wait for a pipe to close, as the packet mover does:
if one of the drill's own threads is waiting for the disk, the drill's files stay open. `TestKilledDrillLeavesNothingBehind` kills a drill in just that state.
Killing the guard and the drill together, both with SIGKILL, still leaves the disk frozen.

For the same reason a node that gives up on a hung disk and exits does not end until the thaw. "Started again when the fault ends" has to wait for that,
so the rig watches the process for five seconds more.

## What the judge demands
The judge cannot know which frames were on which disk without knowing the store's layout. The rig could scan all disks before each fault, as `corrupt` does, but
that reads gigabytes at the moment when the fault is due (not built). Instead the observer reads back listed frames ten times as often while a disk is dead, and from 10 s
after the fault every such read must succeed. With one disk of nine dead for 20 s, a catalog that hides it escapes about a hundred reads with a chance near 1 in 100,000 (arithmetic,
for evenly spread frames and quick reads).

We checked this against the real defect. With the store as it was before it learnt to probe its disks, a 45-second drill with one `fail_disk` failed: 11 listed frames
could not be read. Nothing else in that drill broke a rule, so the judge's earlier rules alone would have passed it.

**The judge would have excused the very loss that bad-disks.yaml looks for.** It let any two destructive faults within `settle` excuse the loss of a `held` frame. That scenario wipes a
machine at 125 s and loses a disk for good at 160 s, so a frame with both copies on the wiped machine was excused by a fault 35 s later. We found this by reading, and two made-up
histories confirmed it. Now a fault excuses nothing that had already vanished from the catalogs, and one store struck twice is one machine.

**A wrong accusation.** The first play of bad-disks.yaml failed on one read, which the observer had itself cancelled as it stopped. Reads with no answer had never counted before. It is no longer recorded.

## Random scenarios
Disks and their faults are drawn from a second random source, and written last. Of seeds 1 to 1,000, all keep their cluster, load and earlier faults, 324 are unchanged to the letter, and 498
fail or hang a disk. An added fault could at first loosen a seed's expectations. [A review](review.md#the-second-version) found that in 481 seeds, and now none does, so only 364 fail or hang a disk.

## The first plays
With stores that probe their disks, and the observer mended, bad-disks.yaml passed: 3,000 frames saved, none refused, and a worst added wait of 7.5 s. So did the eight random scenarios that we played, picked for their
disk faults (seeds 10, 21, 24, 27, 29, 30, 33 and 39). Each was played once, at load averages of up to 150.
