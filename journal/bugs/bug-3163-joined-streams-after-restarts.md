# Bug 3163: a joined stream lost its edges in silence, after an old disk or new keepers (ended)

**Ended by [extents](../extents.md).** What follows is the history.

The developer who mended [bug 2201](bug-2201-joined-streams-edges.md) found it.

**Cause.** Only a keeper that had heard a buffer's earlier life marked its streams, and only if the new life began with an empty disk.

**Mend.** The ledger has a memo of each buffer's last boot, so any keeper knows a restart from a first start. It then marks the joined streams if the disk was empty, or if it lacks frames of them that the keepers know of, as an old disk does.

**Test.** `TestAKeeperThatNeverKnewABuffersLostDiskDoubtsAJoinedStreamsEdges`.

**Cost.** One write to the ledger when a buffer starts.

**A run whose opening was queued.** No memo can say whether that came before the buffer's start, so [bug 3568](bug-3568-a-disk-lost-before-a-queued-opening.md)'s mend left such runs unmarked.
A buffer now reports the queued runs that it found in the first answer of any keeper, and an empty disk marks those. That outlasts the keepers' restarts.
`TestAnEmptyDiskMarksAQueuedRunThatItsBufferFoundOpen` and `TestABufferSaysWhichQueuedRunsItFoundOpen` have the two halves. On real processes, five numbers that had been `not_in_run` got loss records. With the disk replaced before the opening, they stayed `not_in_run`.

**Why the rest has no mend.** `TestAJoinedStreamsEdgesAreInDoubtAfterAnyLossOfItsBuffersMemory` is still expected to fail.

- A cut-off buffer takes frames, and gets back the disk that it had when the cut began. Every disk is then as after a plain restart in which the stream sent nothing. There its numbers must be `not_in_run`, so they are here.
- A stream that the run left out sends frames only to a buffer that then loses its disk. Every disk is as if it had sent none, and then it must not be listed as lost.

To doubt every restart that nobody heard would give loss records, after each plain restart, for frames that were never sent. Bugs 3566 and 3568 were just that.

Only the sender knows better. The shipped senders keep each frame until a second machine has it, and send it again.
