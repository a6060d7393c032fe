# Bug 2014: frames that the other site lacked were evicted early

**Found by** an independent test of the archive.

**How it showed.** Ridgeway passed 80% and evicted 40 frames, while it knew that Corbel lacked 20. Its archive then lost them.

**The cause.** They were in the same class as recalled frames, and ranked lowest in it. So were those that a parity needs, which was left of bug 1633.

**The mend.** They go last of all, never for a recall, only above 95%, and only as many streams as bring the stores back to that. The rest is the room that stores keep for frames alone. A stream that a parity needs is never evicted. The eviction's commit surveys each stream again. A mark of 90% was tried first: the case fills the stores to about 88%, and one play of two passed the mark with room to spare.

**The test.** `TestFramesInOneLocationAreEvictedLastOfAll`.

**The cost.** A site that has nothing else to evict reaches the fill at which it takes no outputs.
