# Bug 2201: a stream that joined a run lost frames in silence (mended)

**Ended by [extents](../extents.md).** What follows is the history.

**Who found it.** An independent reading of the limits that the journal admits.

**How it showed.** A cut-off buffer acknowledged the first five frames of an added stream, and lost its disk. They were `not_in_run`, and `gaps` and `wait` exited 0. So it went for the last frames of a stream that `--streams` had left out.

**The cause.** What such a stream owes was inferred from the frames that survived.

**The mend.** A buffer now tells a keeper that knew its earlier life that it has started empty, as a store does. The keeper then marks, in the record of each stream that went to that buffer and may join an unfinished run, how far the stream had come.
Giving a buffer up does the same. A marked stream owes all frames after its last. If it had sent none by then, it owes those before its first too. They become `never_received`.

Leaving them `unknown` was rejected, since the run would never settle. So was marking at every restart, which is one way to add a stream.

**The test** is `TestOnlyABufferThatRemembersSaysWhereAJoinedStreamBeganAndEnded`. It fails without the mend.

**The cost.** After such a loss, numbers that the detector never sent get loss records too. Nobody can tell them from the others.

**What was left** is [bug 3163](bug-3163-joined-streams-after-restarts.md).
