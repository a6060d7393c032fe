# Bug 860: a revocation that was given up arrives later, and shuts out the new certificate

This bug is open.

**How it showed.** An independent tester found it. The route to one keeper stalled, so `butterfly revoke` gave it up and succeeded at the other site. The buffer got a new certificate, and its frames were saved again.
The route then delivered the old request. The new certificate was revoked too, and the buffer's next frame was not saved. With the held bytes lost, nothing changed.

**Cause.** It is a relative of [bug 835](bug-835-late-request-undoes-a-command.md), whose mend covers runs and passes alone. A request without `--keep` names no serial, and `choose` in `internal/revocation/revoke.go` takes the newest that has been issued when the request arrives.

**What is at stake.** The request must be held up until the new certificate is issued. The node is then shut out until it gets yet another. A buffer keeps its frames meanwhile, and refuses new ones on record once it is full.

**A mend that was not tried.** The serial can serve as the version. A keeper would answer `Butterfly-Version: ask` with the newest serial, which the client already takes up and keeps for all attempts, and would revoke nothing above the serial that a request names.

**Test.** `scripts/known-bugs 860` is expected to fail.
