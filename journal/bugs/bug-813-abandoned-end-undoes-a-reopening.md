# Bug 813: an end that was abandoned at a paused keeper undid a later reopening

**How it showed.** An independent tester found it. A client gave up a paused keeper, and ended the run at the other site. The run was reopened. The keeper woke and ended it again, and `wait` exited 0 on half of the frames.

**Cause.** The request named no version of the run's end, and the keeper did not look whether its client was still there.

**Fix.** The clients name a version, as [bug 835](bug-835-late-request-undoes-a-command.md) tells. For plain HTTP, the keeper does not change an end once the client has hung up.
It takes the body in before it reads the run's record, because the server sees a hang-up only behind the body.
A keeper that is cut off and has not heard of the reopening makes the very end that was withdrawn, which stays so (`inventory/ends.go`).

**Test.** `TestARequestThatArrivesLateUndoesNoLaterCommand`. The hang-up is a race, and was tried with the tester's script alone.

**Cost.** That of bug 835.

**An independent tester.** The script that first showed it passes. A site that is cut off still ends and reopens a run when it is named.

**A reopening that changed nothing.** An end of which no attempt was answered could still be carried out after it. A reopening that names a version now takes a step even in an open run: it records an end that is already withdrawn.
`TestAnEndThatArrivesLateDoesNotEndARunThatWasReopenedWhileOpen` failed without that, and the tester's script now holds. It costs a few bytes in the run's record.
Such a reopening at a site that is cut off now also reopens a run that the other site has ended meanwhile, as any other reopening does. That hides no gap, and the run must be ended again.

**Still open.** `scripts/known-bugs 813` is expected to fail: a correction of which no attempt was answered is carried out after a `run end` that repeated the run's length.
The same mend was not tried there. Ends are repeated all the time, and each step would unsettle the run and withdraw the loss records that rest on its end. It would take a version that is counted apart from the corrections.

**Closed** by [keeping runs in the ledger](../runs-in-the-ledger.md). Every end now takes a version, counted apart from the corrections. The script's successor is in lab/e2e/run_queue_test.go.
