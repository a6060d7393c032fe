# Bug 2503: a physicist's token could distrust a worker

**Who found it.** An independent test of the guards on what users send.

**How it showed.** A physicist began a redo of their own calibration with `distrusts`. All 12 prompt results that had used it became incomplete.

**Cause.** Only `POST /v1/distrusts` asked for the admin scope. A redo's `distrusts` has the same effect, and was checked like any redo.

**Fix.** A pass with `distrusts` needs the admin scope. The detector's token had the same hole, for the prompt pass.

**Test.** `TestOnlyAnAdminsRedoDistrustsAWorker`.

**Cost.** None.
