# Bug 910: a revoked worker's outputs were committed after `redo WORKER`

**How it showed.** An independent tester found it. A site was cut off while its worker finished four tasks. `revoke` and `redo` both exited 0. When the link returned, the four outputs were committed, no redo covered them, and `wait` exited 0.

**The cause.** A finished attempt outlives its worker, so that a preemption loses no work. Nothing looked at the revocations before its commit.

**The fix.** Just before each try at a commit, the keeper checks the credentials with which the worker was last heard, a job's and its node's. If one is revoked, the attempt is ended, and the task runs again.
A worker that has been given a new certificate under the same name is not touched.

**The test.** `TestAnOutputIsNotCommittedOnceItsWorkerIsRevoked` failed first, and the tester's script now holds.

**The cost.** A revoked worker's uncommitted outputs are made again, also if `revoke --keep` only retires its old certificate.

**What is left.** A keeper that has not heard of the revocation still commits, and a commit that has been sent cannot be called back. `revoke` names the nodes that it could not reach, and the procedure says to repeat `redo`.
To close that, the ledger itself would have to refuse the commit. That was not tried. `scripts/known-bugs 910` shows the keeper that has not heard, and is expected to fail. The commit that was already sent has not been shown.
