# Bug 809: a stream that was moved back had frames in its silent buffer called lost

**How it showed.** An independent tester found it. A stream was moved to a second buffer, which acknowledged frames and fell silent. The stream was moved back, and those frames were recorded as never received.

**Cause.** A run remembered only the layout of streams with which it began, so a move there and back looked like none.

**Fix.** A run remembers every layout that is in use until it settles. Loss records and denials now share one list of the buffers that must answer, `View.MayHaveTaken`, so a loss record also waits for a buffer that the keeper has never heard. Asking every buffer always would have been simpler, but one dead buffer would then hold up the gaps and the tasks of all other streams.

**Test.** `TestABufferThatMayHaveTakenAStreamMustAnswer` in internal/keeper/catalog.

**Cost.** A keeper that starts while a buffer is dead records no loss of any stream until that buffer answers or leaves the cluster file. Keepers that had heard the buffer still do. A prompt task goes on after its usual wait for an unknown frame.

**An independent tester.** The case that first showed it passes. With another stream's buffer dead and the keepers restarted, a gap stayed `unknown`, as the cost says. Gaps got their records once that buffer was replaced, and also once it had left the cluster file.
