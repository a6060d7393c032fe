# Bug 835: a request that was given up arrived later, and deleted a run that had been undeleted

**How it showed.** An independent tester found it. The route to one keeper stalled, so `run delete` gave it up and succeeded at the other site. After `run undelete` the route delivered the old request.
The run was deleted again and purged. An old `pass resume` undid a `pass pause` in the same way.

**Cause.** Clients took every request to be safe to repeat. That holds only until the opposite command is given, and a request did not say which state it meant to change.

**Fix.** A request that ends, reopens, deletes or undeletes a run, or controls a pass, names a version (`keeper/version.go`, `client/version.go`, and `Command` in Python).
The client gets it by sending the request itself with `Butterfly-Version: ask`, so it needs no other scope, and keeps it for all attempts. A keeper that has a later version changes nothing.
In the ledger that test is part of the transaction. A client that is overtaken while none of its attempts is unanswered takes the new version, so commands that merely coincide do not fail.
Opening a run and beginning a pass need no version, since they undo nothing.

**Test.** `TestARequestThatArrivesLateUndoesNoLaterCommand`, and Python's test of the same name.

**Cost.** One more exchange for each such command, and a count in a pass's control. A command whose answer was lost gets 409 if the opposite command came before its next attempt.
A late deletion or undeletion that is refused still begins a running grace anew, as any repeat does.

**Left.** A plain HTTP request without the header cannot be told from a new one. It is dropped only if the keeper has seen its client hang up.
If every attempt at an end went unanswered, it may still take effect until the run is ended: reopening a run that is open changes no version.

**An independent tester.** The script that first showed it passes. Plain HTTP without the header still opens and ends runs and controls passes, and the commands still end, reopen and undelete with a site dark. `revoke` had the same fault: [bug 860](bug-860-late-revocation-shuts-out-the-successor.md).

**The two harmful cases now get 428.** A late request without a version has the very bytes of a new one, so it can only be refused together with new ones.
Demanding a version everywhere would break every plain HTTP program. So it is demanded only where a twin of this request may already have been undone, and the harm is for good:

- a DELETE of an undeleted run, for as long as the withdrawn grace would have lasted, which is a day by default;
- a revocation of a name whose earlier credential is revoked already.

Dating a request by when its connection was opened was weighed, and fails for a proxy that holds the request and connects later.
`TestADeletionWithoutAVersionDoesNotUndoAnUndeletion` and `TestALateRevocationWithoutAVersionSparesTheSuccessor` failed before.

**A third case.** A late `switch-build` or `accept-failures` has results committed for good. Without a version they now get 428, once a switch has overruled an earlier switch or an acceptance.
`TestARequestWithoutAVersionDoesNotUndoASwitchOfBuild` failed before.

**The rest is dated by its connection.** The argument that a late request cannot be told from a new one looked only at its bytes. A client sends nothing before the TLS handshake ends, and on a used connection nothing before the last answer.
So a request without a version is given the one that the keeper knew at that moment (`request/version.go`, `watch/commands.go`). Only the keeper's own monotonic clock is read.

| Option | Verdict |
|---|---|
| Demand a version everywhere | Breaks every plain HTTP program |
| Send `100 Continue`, and wait for its TCP acknowledgement | Refuses nobody wrongly. But a TCP relay, such as an SSH tunnel, acknowledges for a client that has gone |
| Accept what arrives within a second of the handshake | A new timer, with a hole of that size |
| Answer every doubtful request with 307 | curl without `--location` exits 0, with nothing done |
| 307 on a used connection, and 503 on a new one | Built first. A tester's pooled client got 24 redirects in 50 commands, which libcurl and Python's `http.client` do not follow |
| Close the idle connections when a command is heard of | Every run's end would break the next request of each `http.client` that polls |
| 503, and close the connection after each such command | Kept. It refuses a sound command only if its connection was last used for reading, before another command |

That alone refused 2 of 400 sound commands, given in turn at both sites of a busy machine: the client reached the second keeper before the ledger's news did.
So a keeper tells the others of a command before it answers.

A proxy that ends TLS, and sends a request anew after its client has gone, is a client who gives the command again. The three cases of 428 still guard against that.

The expected failure sent its request on a connection that it opened after the reopening, which is a new command. `TestALateRequestWithoutAVersionUndoesNoLaterCommand` replaces it.
That holds up five commands, at both sites, on new and used connections, and hides the hang-up. It failed before. `TestPlainRequestsInTurnAtBothSitesAreAllCarriedOut` checks the other side.
