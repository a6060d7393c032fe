# Bug 3129: evictions that overlapped each took the whole excess

**Who found it.** A second reader of the mend of [bug 2014](bug-2014-owed-frames-are-evicted.md). An independent test of the archive then showed it on real processes.

**How it showed.** A site was just over 95% full, and its archive answered nothing for 100 s. It then evicted frames of several runs that the other site lacked, where one stream would have done.

**Cause.** Each run could give up the whole excess, so that a stuck one would hold up no other. Nothing looked at the room again when the archive answered.

**Mend.** The runs share the excess, and the next stands in only for one that is held up. Once their proofs are done, such evictions take turns. Each looks at the room again, and keeps the streams in one location that need no longer go.

**Test.** `TestEvictionsThatOverlapShareTheMargin`. On real processes, with the archive silent for 70 s, three streams went before and one goes now.

**Cost.** Such an eviction waits up to a second after another, until the stores have told of their room.
