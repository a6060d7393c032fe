# Bug 860: a revocation that was given up arrives later, and shuts out the new certificate

**How it showed.** An independent tester found it. The route to one keeper stalled, so `butterfly revoke` gave it up and succeeded at the other site. The buffer got a new certificate, and its frames were saved again.
The route then delivered the old request. The new certificate was revoked too, and the buffer's next frame was not saved. With the held bytes lost, nothing changed.

**Cause.** It is a relative of [bug 835](bug-835-late-request-undoes-a-command.md), whose mend covers runs and passes alone. A request without `--keep` names no serial, and `choose` in `internal/revocation/revoke.go` took the newest that had been issued when the request arrived.

**What is at stake.** The request must be held up until the new certificate is issued. The node is then shut out until it gets yet another. A buffer keeps its frames meanwhile, and refuses new ones on record once it is full.

**Fix.** The serial serves as the version. A keeper answers `Butterfly-Version: ask` with the newest serial, which the client keeps for all attempts. A request that names a lower serial than the newest changes nothing, and gets 409.
Requests with `--keep`, for a job, or with nothing left to revoke need no version. A plain HTTP request without the header is still carried out whenever it arrives, as in bug 835.

**Rejected.** To revoke just up to the serial that a request names would report success while a newer certificate, which only another keeper knew, went on working.

**Test.** `TestALateRevocationSparesTheSuccessor` failed first. The script that showed the bug now holds.

**Cost.** One more round trip, which takes a second while a keeper is silent. If an attempt goes unanswered and the next keeper knows of a newer certificate, the command fails, and must be given again.
