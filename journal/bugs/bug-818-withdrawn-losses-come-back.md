# Bug 818: withdrawn loss records came back

**How it showed.** An independent tester found it. A run was ended too long, and reopened. When its streams went on, a frame that was two seconds late, or was in a silent buffer, was lost at once, with no search.

**Cause.** Records only grow. Those beyond a corrected end were hidden, and applied again as soon as the stream's length passed them.

**Fix.** A record for a frame that only the run's end calls for carries the number of that end, and counts under no other (`RunRecord.NeverReceivedByEnd`). A gap that later frames have overtaken keeps its record. Replaying the case showed a second way back: the ready tasks were worked out only at the keeper's next tick, so a pass that was resumed at once could still run them without their frames. A correction now has them worked out in the same step.

**Test.** `TestLossesThatRestedOnAWithdrawnEndDoNotComeBack` in internal/keeper/catalog. It checks that the view reports the correction, but no test forces the race with the tick.

**Cost.** After a correction, a stream's missing last frames read `unknown` for the five seconds of a new search, or while a machine is silent. Records that an older build wrote carry no number, and behave as before.

**An independent tester.** Both cases that first showed it pass: the silent buffer, and the frame that is two seconds late.

**An older build's records now fail closed.** They can be recognised: today a record without a number is written only for a frame that later ones have overtaken. A run that has one beyond a stream's last frame
is not reopened, nor lengthened over it. It can still be shortened. Ignoring such records while they lie beyond the last frame was weighed, but they would count again as the stream passed them, which is the bug.
A run that was reopened before this mend keeps the fault. `TestAnEarlierVersionsWithdrawnLossDoesNotComeBack` was expected to fail, and now asks first whether the run may be reopened. It uses no earlier build.
