# Bug 3965: one node's hung directory stopped every program on its machine

**Who found it.** An independent test of the mend of bug 204.

**How it showed.** One of four workers' `dir`s hung, as a network mount does. The three others gave 0 of 8 results, and the pass said `running`. A store's `dir` did the same, also in earlier releases.

**Cause.** Each launcher looks up every neighbour's directory, to make it read-only, and so did the loop that keeps that list. The worker also resolved the data directories at each change of the mounts, under a lock that every start takes.

**Mend.** The worker looks at each neighbour's directory in a goroutine, and leaves out one that has not answered in 3 s, until it does. Launchers that are still at work at that moment are started again. The data directories are resolved once.

**Rejected.** A time limit in the launcher: a busy machine would lift the protection unseen. To leave out network filesystems by their type: they would never be protected.

**Test.** `TestANeighboursDirectoryThatHangsStopsNoProgram`. The tester's script now gives 8 of 8, for a worker's `dir` and for a store's.

**Cost.** A program that starts while a neighbour's directory hangs does not find it read-only later. The worker's log says so.
