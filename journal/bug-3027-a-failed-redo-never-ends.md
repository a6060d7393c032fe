# Bug 3027: if the program fails on a late frame, its pass is never whole

**Who found it.** An independent test of the reading clients.

**How it showed.** The redo failed, and `wait` printed the same redo again, four times over.

**Cause.** A sound failure replaces only a result that is itself a failure.

**Fix.** A sound failure replaces any result that is not sound. Later passes are then told that the input has failed, and a pass that had the output as a file is asked for another.

**Test.** `TestASoundFailureReplacesAnIncompleteOutput`.

**Cost.** None.
