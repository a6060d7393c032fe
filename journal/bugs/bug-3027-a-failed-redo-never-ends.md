# Bug 3027: if the program failed on a late frame, its pass was never whole

**Who found it.** An independent test of the reading clients.

**How it showed.** The redo failed, and `wait` printed the same redo again, four times over.

**Cause.** A sound failure replaced only a result that was itself a failure.

**Tried, and undone.** A sound failure was let replace any result that is not sound. An independent attack then found two wrong answers. A failed redo of a rolling calibration was given to later redos as an empty file (3537). And the pass still counted no failure, while copies left the task out (3538).

**Mend.** The same rule, and the task is now a failure to every reader, as if its frame had been in time. The pass counts it. A later task is told that the input has failed. A redo passes over such a rolling calibration, and takes the one before. `RUN:PASS` refuses it.

**Test.** `TestASoundFailureReplacesAnIncompleteOutput` and `TestAPassBecomesWholeThoughItsProgramFailsOnALateFrame`.

**Cost.** Keepers judge the outputs on whose tasks a redo has failed, whenever their group gets more results.
