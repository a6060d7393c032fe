# Bug 2228: a restore forgot a pin or a tag that had been acknowledged

**Who found it.** An independent test of disasters.

**How it showed.** `run pin` exited 0, and the ledger and the keepers died at once. After `ledger recover` the run was not pinned.

**Cause.** `AmendRun` answered as soon as the ledger had the change.

**Fix.** It first has buffers and stores note the run's record, as openings and ends do, and a restored ledger takes it up from them. That covers unpin, untag and recall too.
Waiting for a backup was rejected. Full stores take none, and an unpin may be what frees them.

**Test.** `TestATagOutlivesTheLedgerOnceItIsAcknowledged`.

**Cost.** One more round trip for each such command.
