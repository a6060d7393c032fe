# Bug 928: a renewed worker's old outputs are committed after `redo WORKER`

**How it showed.** An independent tester found it, in trying to break the mend of [bug 910](bug-910-a-revoked-workers-late-output.md). A cut-off worker was revoked, and given a new certificate while it ran.
When the link returned, four outputs from before the revocation were committed. The redo did not cover them, and `wait` exited 0. It was so before that mend too.

**The cause.** A keeper goes by the credential with which the process was last heard. That is the new one. A thief who has only the old key gains nothing by it.

**What was done.** The procedure now stops a distrusted worker before it is renewed. A new process cannot take over the old one's attempts.

**What was not tried.** A lease could name the serial to which it was granted, so that every keeper would refuse it. That changes the leases' format.

It was later mended, when [distrust became a record in the ledger](../distrust-in-the-ledger.md).
