# Bug 506: a span that the detector left unfinished got no result

**How it showed.** An independent review found it. The prompt pass had a span of 4, the detector stopped after 7 frames, and nobody ended the run. After three deadlines, 12 of 28 saved frames had no result.

**Cause.** A prompt task waited only for frames below the highest number that any stream had reached. The rest of the last span was never overdue.

**Fix.** The rest of that span is overdue once no stream has got a frame further for the usual wait (`restOfSpan` and `overdue` in keeper/tasks.go). The program is told that those frames are `unknown`, and the result counts them in `missing`.
If they are sent after all, the result is `incomplete`, and has its redo. If the run ends without them, it is whole.

We did not begin the wait at a task's first frame, as was first proposed: a healthy detector would then have had every long span cut short. Nor is a span cut short that takes over half the deadline, such as a whole run, since it was never promised to be on time.

To a keeper that is cut off, the detector seems to have stopped. So it gives up on no frame until the ledger has been back for four seconds, in which it hears what came meanwhile. That guard has no test of its own.

**Tests.** `TestASliceIsOnTimeIfTheDetectorStopsInItsMiddle`, in lab/sim, and `TestTheRestOfASpanIsOverdueOnlyOnceTheDetectorHasStopped`.

**Cost.** A pause of nearly half the deadline in the middle of a span now leaves one task of each group to be redone.

**A run that then ends in that span.** An independent review asked whether results now count frames that never existed. We played both orders with real processes. A run that is ended before the wait is over has no missing input.
One that is ended later keeps `missing: 1`, and its manifest names the frame, while `wait` and `verify` exit 0. That stays so: the result records what its program was told, and a result never changes.
