# Bug 813: an end that was abandoned at a paused keeper undid a later reopening

**How it showed.** An independent tester found it. A client gave up a paused keeper, and ended the run at the other site. The run was reopened. The keeper woke and ended it again, and `wait` exited 0 on half of the frames.

**Cause.** The request named no version of the run's end, and the keeper did not look whether its client was still there.

**Fix.** The clients name a version, as [bug 835](bug-835-late-request-undoes-a-command.md) tells. For plain HTTP, the keeper does not change an end once the client has hung up.
It takes the body in before it reads the run's record, because the server sees a hang-up only behind the body.
A keeper that is cut off and has not heard of the reopening makes the very end that was withdrawn, which stays so (`inventory/ends.go`).

**Test.** `TestARequestThatArrivesLateUndoesNoLaterCommand`. The hang-up is a race, and was tried with the tester's script alone.

**Cost.** That of bug 835.

**An independent tester.** The script that first showed it passes. A site that is cut off still ends and reopens a run when it is named.

**Still open.** `scripts/known-bugs 813` is expected to fail: an end of which no attempt was answered is carried out after a `run reopen` that changed nothing.
