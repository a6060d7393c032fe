# The drill's rig: a cluster of machines on one machine

A drill is worth only as much as its faults are real. The rig (`lab/drill/rig`) has three jobs: play
each fault as written or refuse, stay accurate while a dozen drills share a machine, and leave nothing
behind. All figures are from one 32-core VM (Linux 6.18) that was doing other work too.

## A machine for each node
The first sketch had a network namespace for each location. But a `cut` may target a role, or two drawn
workers, and nodes that share an address cannot be told apart. So every node, and each location's clients,
has a namespace and an address, and a cable (veth) to its location's router. Traffic inside a location
stays in the kernel, and takes a detour through the packet mover only while a cut splits that location.
halcyon.yaml's 327 nodes were up in 12 s, with a stand-in for the binary, at a load average of 120; killing
100 workers took 84 ms and pausing a site 255 ms.

Each node is also the first process of a PID namespace, so its programs die with it. One cost: `/proc` is
still the host's, so in a drill the `process_*` metrics describe the wrong process. The rig reads CPU and
memory from outside.

Nothing has a name: namespaces are held by file descriptors, images are `O_TMPFILE`, loop devices clear
themselves, and mounts are in a private namespace. A test kills a drill with SIGKILL, with a site paused and
snapshots held, and watches its processes and loop devices go.

## The packet mover had to be a process
The kernel here has no netem, so delay, loss and queues are a model (`wan/model.go`) between TUN devices.
The model keeps its own time, so a mover that wakes late costs a link no capacity. We expected that, and a
high priority for the mover's thread, to be enough. They were not. `BenchmarkAgainstSettings`, 18 MB/s, on
two cores shared with eight busy loops:

| The mover is | runs | TCP goodput, worst share of the cap | a packet's lateness: p50, worst |
|---|---|---|---|
| a thread | 5 | 9% | up to 42 ms, 651 ms |
| a thread at nice -20 (e6a6aaa) | 8 | 85% | up to 7 ms, 983 ms |
| a thread at real-time priority | 10 | 58% | 0.5 ms, 992 ms |
| **a process at real-time priority** (f09c6c6) | 10 | 99.9% | 0.4 ms, 4.8 ms |

The thread rows are rough: in some sets the busy loops ended before the last runs, three of the nice runs
timed arrivals in user space, and a packet over a second late was not timed at all. Our reading, not traced:
a Go thread waits for its siblings whenever it is preempted or the collector runs, whatever its priority.

The mover wakes at most once a tick. At 18 MB/s, ticks of 250, 500 and 1,000 µs cost 0.24, 0.17 and 0.17
cores and added 0.4, 0.8 and 1.6 ms; it is 500. What is left is mostly waking up in a VM, and the receiver's
TCP, which the kernel runs in the mover's `write`.

**Its limit** was one core, and is now [one for each route](drill-honest-measures.md#a-core-for-each-route). 100 MB/s in 9,000-byte packets reached 99% of the cap. In 1,500-byte packets it
reached 99% on a quiet machine and 77% on a busy one, with packets 60 ms late. Nothing warns of that, except
that the goodput in the report is measured on the same mover.

**A wrong measurement.** Goodput was first counted as bytes that the receiver read, and came to 108% of the
cap: bytes that arrive in the warm-up behind a loss are read after it. It now counts what TCP reports delivered.

## Disks
Only a node that a fault may need it for gets a volume: ext4 with a journal on a sparse loop image.

- **power_loss** is ext4's shutdown ioctl without a log flush. Volumes have no timed commit and no
  `auto_da_alloc`, which would hide a missing fsync. Unsynced files, appends and renames vanish, buffered or direct.
- **rollback** needs a disk as it was at one instant, without stopping the node. Copying files under SIGSTOP
  would stall a store for as long as the copy takes (not built). So these images lie on an XFS, itself on a loop
  device, and a snapshot is one `FICLONE`: 12 ms for 500 MB. Who will lead is unknown, so all candidates get one.
  Each role at each location has an XFS of its own, or [one node's rollback stalls the others](drills.md#eight-drills-on-one-disk).
  The price, for a direct megabyte and its fsync: 0.72 ms on the host, 0.92 on a volume, 1.47 with XFS beneath (one run).
- **fill_disk** raises ext4's `reserved_clusters` to the whole disk. A ballast file would leave a buffer whatever
  it frees, and it frees as fast as it writes. Overwrites and preallocated space still work.
- **slow_disk** is a blkio limit on the loop device. It is tested to bite on buffered and direct writes, and on the kernel's writeback.
- **corrupt** finds frames by the marker that they begin with, so it knows nothing of the disk's layout.

## What it does not do
- slow_disk needs cgroup v1. With v2 alone the drill exits 2; there was no such machine to test on. A drill
  killed with SIGKILL during a slow_disk leaves the limit on that `/dev/loopN` until the next drill takes the device.
- The loop device has no volatile cache: a direct *overwrite* survives a power loss without an fsync, and no
  write is torn. Another file's fsync may also commit the journal, and save a rename by luck.
- corrupt cannot tell a stored frame from one that was deleted but whose space is not yet given back. On a
  buffer in calm, which keeps each frame for a moment, it will often strike such a one.
- A sag of an uncapped link would change nothing, so it exits 2.

## How faults are made

This is the detail behind [docs/drills.md](../docs/drills.md).

| In the scenario | What the rig does |
|---|---|
| `disks` | mounts an ext4 of its own, on a loop device, for each disk of each store. `disks: N` on a fault draws N of them afresh for each machine, and the history says which. On a node with one disk it means that disk |
| `fail_disk` | shuts the filesystem down, so that reads, writes and syncs return EIO. At the end it kills the process, mounts the disk again and starts the process |
| `hang_disk` | freezes the filesystem. That syncs what was written before, so a loss of power during a hang loses little. A process cannot die while it waits for a frozen disk, so one that is killed is given a moment's thaw |
| `slow_cpu` | moves the drawn processes and their programs into one cgroup with a quota. Of two that overlap on a process, the one with fewer cores counts. It needs cgroup v1, as `slow_disk` does |
| `wan.window` | lowers the receive window in each TCP segment between locations. Of a UDP flow it drops what exceeds the window in one round trip |

Each freeze is held by a small process named `thaw-guard`, which thaws the disk when the drill dies, even by SIGKILL. Only if you kill both with SIGKILL
does a disk stay frozen. Its node then shows state `D` in `ps`, and `nsenter -t PID -m fsfreeze -u DIR` frees it, where DIR is the disk's directory.

### Can this machine carry a scenario?

If a heavy scenario falls behind, first rule out the rig. This test uses none of Butterfly. Plain TCP fills both sites' links, first into nothing, and then into
files that are synced after each frame, while the readout syncs frames at the detector's rate. It fails if any of the three gets under 97% of its rate.

It takes 50 seconds, and writes 23 seconds' worth to `$TMPDIR`, which should be on the disk that the drill will use. `-carry-for` changes the time.
It does not read the files back, as backfill and workers do.
