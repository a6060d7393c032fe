# Bug 915: an added node knows of no revocation

**Only the procedure is mended.** A node that is added without its new step is as it was.

**How it showed.** An independent tester found it. The detector's token was replaced and revoked, and later a buffer was added as docs/operations.md said. It gave the revoked token 201. That frame was saved, and the true one got 409.

**The cause.** A starting node asks the others for the list. But they refuse a name that their cluster file lacks, until they restart, and a node that hears nobody goes by its own disk.

**The fix.** The procedures for a new node and for new ledger members now have an old node's `revocations` copied first. The tester played that with a store and a ledger member, and both refused the token.

**What was not tried.** A node with no list, whose certificate the keepers turn down, could wait before it listens. It would then not be ready until the others had restarted, which changes the order of every addition.

**The test.** `scripts/known-bugs 915` leaves the new step out, and is expected to fail. **The cost** is that step.
