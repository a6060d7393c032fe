# Bug 927: a cancelled pass hid an incomplete calibration from a deletion

An independent tester found it.

**How it showed.** A pass had another run's calibration, and was cancelled with one result. A third run's pass had that result as its file. The calibration turned out incomplete, and `wait` on the third run exited 3. The calibration's run was then deleted without force, and after its purge `wait` exited 0.
The same happened to a redo of a cancelled pass that began during that run's grace.

**Cause.** A deletion took no account of cancelled passes, though their results stay. A redo was spared the check of bug 896.

**Fix.** A cancelled pass counts if it has a result. A redo of one that has none gets that check.

**Test.** `TestACancelledPassDoesNotHideAnIncompleteFile`, which failed first.

**Cost.** A cancelled or discarded pass with results keeps an incomplete calibration's run from an unforced deletion, until it is redone.

**Left.** A redo that begins after the purge, of a pass that was cancelled with no result, is not marked. `scripts/known-bugs 927` shows it. Counting every cancelled pass would mend that, but cancelling a mistaken pass would then never free the calibration's run. That was not tried.
