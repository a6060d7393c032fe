# Bug 969: a healthy cluster warned, and a full one gave the wrong advice

**How it showed.** With twelve streams flowing and no fault, 22 of 213 samples of `status` said that a site was behind, and advised calling the network's operators.
One store over 90% full hid `Both sites are up to date`, which the procedure for adding a store waits for. With every store full, three verdicts gave three pieces of advice, and none was to make room.

**The false warning.** What is on its way for the first time has ten seconds to arrive. A frame that its buffer has let go as `held` does not get them, since nobody is bringing it.
The test for that was "on two stores of one site, and in no buffer". Every output passes that test, from its commit until the other site has it. The rule now applies to frames alone.
The same play then gave 0 warnings in 173 samples. Waiting for a few samples before warning would have hidden the cause, and made the sentence that operators wait for less exact.

**The hidden sentence.** One verdict answered two questions: whether the sites agree, and whether they have room. Moving room to the data verdict would have hidden `Data is safe` in the same way.
So room is a fifth verdict. A ledger member that is out, or cluster files that differ, still hide the sentence, because no other procedure should begin then.

**The advice.** A verdict keeps the headline of its worst trouble, and gives the advice for the first cause (`health/causes.go`). A site is full when all its answering stores are past 95%, where they refuse outputs.
`Results are late` had the same fault: as an alarm it displaced the advice for a lost ledger, a paused or stalled pass, or no workers.

**Tests.** `TestANewOutputIsOnItsWay`, `TestANearlyFullStoreLeavesTheSitesUpToDate`, `TestFullStoresAreNamedAsTheCause` and `TestLateResultsAreBlamedOnWhatStoppedThem` all failed before.

**`run delete` with full stores** took 42 s and exited 7, though it had worked. A change was acknowledged only with a backup of the ledger, for which only that change could make room.
A deletion or a purge is now acknowledged once the ledger and the run's record have it, if backups are failing. Losing a deletion in a restore only keeps the run, and a purge is taken from the record.
An undeletion still needs its backup. `TestARunIsDeletedWhileEveryStoreIsFull` fills real filesystems, and failed before.
