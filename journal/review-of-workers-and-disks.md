# A review of builds, blame, catalogs and disks

A reviewer who had written none of them tried to break [the rule for blame and the vote](blame.md), [keepers that agree](keepers-agree.md),
[what is taken from a worker](trusting-workers.md) and [the handling of disks](real-disks.md). Figures are from one play each on a running cluster, on an overloaded machine, unless they say otherwise.

## What was found

**A pass's wait for more workers could be over before any had come.** It ran from the pass's first frame. With frames waiting for 25 s of a 60 s deadline, a stale worker that started 3 s before the other seven made 20 of 20 results.
In the control, with no such delay, it made none. The wait now runs only while the build leads, and the stale worker makes none in either case. The price is that a lone worker that comes late to a pass with no result still waits a third of the deadline.

**A tie went to the build whose name sorts first.** The example cluster file has one name for each site's batch pool, so one stale job in each made a tie against any number of others. This was seen in a test of the vote only.
Slots now break a tie. That gives a thief nothing, since a thief could already choose a name that sorts first. Letting each name vote with the majority of its processes would have let a thief outvote its own pool.

**A keeper that was cut off from every other node withdrew `saved`.** It took "each store has answered, or failed to" for having caught up, and that is true of a keeper which hears nobody. In the simulation, a client that changed keepers saw it after 6 s.
The fine print admitted this, but it is one machine's fault, and that may only cost time. A keeper that has not heard all the others now answers 503 unless its stores cover the records.
We did not make it wait for every store at each catalog while a keeper is down: one dead keeper and one crawling store would silence the site.

**A full buffer refused a frame at once, while copies were landing.** The change to the vote moved the simulation's draws, and the kept schedule of seed 1259 broke promise 6. Two frames had landed 2 s before, but the buffer counts only answered orders as progress.
It now also waits while stores are reading from it. Our first version put that before the shorter wait that follows a site's return, and then seed 20814 failed, so the shorter wait keeps its precedence.
Before, 1 of 24 plays of those two schedules under twelve seeds failed, and with the first version another 1 of 24. That is too few to show a gain. [The wider fault](full-buffers.md) is **not mended**.

## What held

| Attack | Outcome |
|---|---|
| A worker's key invents a build and answers at once | 0 of 400 results, and 0 of 10 runs |
| It plants outputs whose XXH3 is the honest one's | 0 of 400 served |
| It claims a close of 2^62, a wrong adler32, or a size that is 200 MB too large or 3 MB too small | Results have the stores' figures, and `verify` passes |
| It begins uploads that would fill its site's stores | They keep half their room, and miss no frame |
| One HTTP/2 connection, with a job's credential or none | The buffer grows by 74 MiB, or by 1 |
| Three bad seconds on 32 streams; one stale worker of eight | 96 failures committed, and the pass complete; the new build makes the results |
| Disks mounted late, with `mount_check` off | No file unlinked, and no acknowledged frame lost |
| `mount_check` left out of the cluster file, and one disk of two not mounted | Nothing written there, 45 frames listed as missing, and all back after a restart. With neither, the store exits |
| Three full stores of four; a disk that fails only real writes; 220 MB with no disk; a flipped trailer; a second gap | As [their entry](real-disks.md) says |
| PUTs with no token, a wrong one, other bytes, another stream or a bad number | Each is counted, and changes the verdict |

`mount_check` and the count of refused frames had no test that failed first. We took each out, and its test failed.

## Judged, and left

- A program that fails 70% of attempts at random had 9 of 120 frames committed as failures. Each had failed three times, the pass and the status say so, and the frames can be reprocessed. We corrected a sentence that promised ten at most.
- A suspect's cooldown can make a result late, but not wrong.
- A keeper that is cut off from a running keeper can still lag while a store that it counts on is late. That takes two faults, and ends when the store answers or times out.
- Workers that have no build of a program abstain. So if it is missing from all but one, that one decides at once.
- A ledger member's directory is not checked for a mount, and etcd works by path.
- A caller with no token can raise the warning that frames are being turned away. A path with an empty part is refused without being counted.
