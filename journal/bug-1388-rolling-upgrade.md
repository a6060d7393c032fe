# Bug 1388: upgrading by the last release's manual lost frames

**Problem.** That manual says to upgrade during a run, one node at a time, waiting for `/readyz`. Every new store was ready, but the old nodes could not use it. The buffers filled, and refused 7 frames of 15.

**Options.** A new protocol number would log the cause, but the nodes would still be ready. A note in the changelog stops nobody. Working beside the old build would keep all its messages.

**Mend.** A starting node already asks every keeper for revocations. Today's answers have a flag, and a node that got one without it is not ready until that keeper calls with it. So the old procedure stops at its first node. `TestANodeIsNotReadyUntilAnOldKeeperIsUpgraded` tests that.

**Limit.** A node that starts while no old keeper answers is ready.
