# Bug 890: preemption failed a sound task once failures were accepted

An independent tester found it in the mend of [bug 505](bug-505-handed-back-for-ever.md).

**How it showed.** In a pass with no success, after `pass accept-failures`, a sound task that was preempted again and again was committed as failed.

**Cause.** A task's fourth death by a signal is a failure, which counts only if its worker stays and succeeds. In such a pass every failure counted at once.

**Fix.** There, a failure counts only once its worker has stayed, with slots, for as long as a lease lasts (`reviewTrusted`). A preempted worker gives up its slots at once.
At first only a failure by a signal waited so. Since [bug 899](bug-899-preemption-of-a-program-that-catches-it.md) every failure does, because a program can catch the signal.

**Test.** `TestPreemptionFailsNoTaskOfAPassWhoseFailuresAreAccepted` failed first. `TestAProgramThatDiesOfASignalOnEveryFrameStallsItsPass` still has such a pass end.

**Cost.** In such a pass, each strike comes 3 s later.
