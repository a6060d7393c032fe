# Bug 899: preemption failed a sound task whose program catches the signal

An independent tester found it as a relative of [bug 890](bug-890-preemption-after-accept-failures.md), and proposed the fix.

**How it showed.** As in that bug, with a program that catches SIGTERM and exits 1.

**Cause.** The mend of 890 waited for the worker to stay only if a signal had ended the program.

**Fix.** Every failure that is taken on trust now waits for that, which is one special case less.

**Test.** `TestPreemptionFailsNoTaskOfAPassWhoseFailuresAreAccepted` has this case too, and failed first.

**Cost.** After `pass accept-failures`, in a pass with no success, each strike comes 3 s later.
