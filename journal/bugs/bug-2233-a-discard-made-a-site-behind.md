# Bug 2233: a discard made a site "behind"

**Found by** an independent test of `status`.

**How it showed.** After `pass discard` on a healthy cluster, `status --check` exited 8 for 9 s, and said to call the network's operators.

**Cause.** A site was owed every output that had ever existed, until that was recorded as lost. Only repair knew of discards.

**Mend.** The debt leaves out the outputs that the ledger calls discarded, as repair does. Their copies still keep a draining store from being called drained.

**Test.** `TestDiscardedOutputsAreOwedToNobody` fails without that.

**Cost.** None on a frame's path.
