# Bug 3021: a corrected end left false losses in a result that stayed whole

**Who found it.** An independent test of the reading clients.

**How it showed.** A run of 10 frames was ended at 100, and then corrected. A merge had been told that 180 of its 200 inputs were lost. Its result stayed whole, and the next run was given it.

**Cause.** `Overruns` passed over every missing input beyond the run's end.

**Fix.** Such an input makes the result incomplete if an earlier end covered it. Counting all of them was rejected: a prompt task whose detector stopped in mid-span is told only that the rest is `unknown`, and every run that is ended late would then need a redo.

**Test.** `TestAResultThatCountedLossesBeyondACorrectedEndIsIncomplete`.

**Cost.** After such a correction, the last task of each gathering pass must be redone.
