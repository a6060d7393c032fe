# Bug 508: a site did without frames that the other had

**How it showed.** An independent review found it. Corbel could reach neither Ridgeway nor one buffer, and both sites reached the ledger. Ridgeway had every frame, and workers enough to be on time. Corbel committed the last tasks without that buffer's frames.

**Cause.** A prompt task did without a frame that no answering machine had had for nearly half the deadline. It made no difference whether the other site was dark, or at work out of hearing.

**Fix.** The ledger tells the two apart. If a keeper of the other site has a session there and none of its stores answers, the wait is nine tenths of the deadline (`unknownWait` in keeper/tasks.go).
A task that the other site has taken up by then is its own. If it has not, it could hardly be on time, and this site goes on without the frame, as the deadline demands. That result is marked `incomplete` once the frame is heard of.

Waiting for as long as the other site holds claims was rejected: if both lack the frame and are busy with other groups, each would wait for the other.

**Test.** `TestASiteLeavesTheSlicesThatItLacksToTheOtherWhileTheyAreApart`, in lab/sim.

**Cost.** If the sites are apart and neither can reach a frame, its task has only a tenth of the deadline left for its work.

**The second half** was that the redo which `wait` printed after a shortened end named frames beyond the end, and was refused. An earlier mend had already removed that: `doubtfulInputs` leaves out the inputs beyond the end. The review's script was played again, and holds.
