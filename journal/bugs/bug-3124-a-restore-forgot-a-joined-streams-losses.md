# Bug 3124: a restore forgot a joined stream's last losses

**Who found it.** The mend of [bug 953](bug-953-streams-that-took-no-part.md) left it.

**How it showed.** A stream was added during a run, sent one frame, and lost the last two. The restored run had lost none.

**Cause.** An opening could name streams that owe every frame, and any other owed only those between its first and its last. It could not say that a stream owes the rest of the run.

**Mend.** An opening's `joining` says that. The restore works it out from the losses in the bundles, so earlier releases' bundles need no new field. A stream that had joined and has lost frame 0 owes every frame.

**Runs from f8cda1f** keep the loss records of streams that took no part, and no mend is possible. That release recorded nothing of which streams were meant to take part. One that was switched off and one whose every frame was lost left the same records, so to withdraw the first would hide the second.

**Test.** `TestARestoredStreamOwesWhatItHadLost`. On real processes, the old run and the restored one have both lost two frames.

**Cost.** One more key in an opening.
