# Spans: paying for small frames by the batch

**The problem.** From a buffer's disk to both sites' disks, a frame of 4 kB paid for everything by itself. At each store it had
two goroutines, a timer, a place in the link's queue, a 68 kB window, and two waits for a sync.

**The design.** A store treats the small frames that a buffer has ordered together as one copy, a *span*, and a disk writes all the small copies that are ready in one round.
