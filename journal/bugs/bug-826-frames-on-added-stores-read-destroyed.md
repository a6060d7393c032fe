# Bug 826: frames on added stores were recorded as destroyed

**How it showed.** An independent tester found it. A store was added at each site, and a buffer restarted before the keepers did. It saved frames on the new stores. The keepers recorded those as destroyed, and tasks were committed without them.

**Cause.** "Every store has denied it" meant every store of the keeper's own cluster file.

**Fix.** Each buffer and store tells a keeper, once in each life, which machines its file has and how long ago it read it. If it read it after the keeper did, and it has a name that the keeper lacks, the keeper records no loss of a frame or an output, and the status says `The cluster files differ`. Counting every unknown name would have been simpler. But a dead store is removed by restarting the keepers alone, and the running buffers would then have kept its gaps open.

**Test.** `TestNothingIsLostWhileANewerClusterFileHasMoreMachines` in internal/keeper/catalog, and `TestAKeeperLearnsThatItsClusterFileIsOutOfDate` in lab/e2e.

**Cost.** Gaps stay `unknown` until the keepers have restarted. So they do if a node restarts with a file that still has a removed machine. The rule trusts the first step of each procedure, that every machine has the new file: a keeper that restarts with an old one is not protected. The inventory's message has one more key, which older builds pass over.

**An independent tester.** The case that first showed it passes. While a store was being added, a gap stayed `unknown` and the status warned, until the keepers had restarted. After that store's removal gaps got their records, although most nodes ran on with the old file. Every run settled.

**A keeper that restarts with the old file.** That recorded losses too, since it had read its file last, as after a removal. But a removed machine has been stopped. So the keeper now asks each buffer and store
that has names which it lacks whether those machines answer, and records no loss if one does. `TestAKeeperThatRestartsWithAnOldClusterFileKnowsIt` failed without that, and the tester's script now holds.
The question is a key in `watch`, which older builds pass over. Nothing is asked while the files agree. After a removal a keeper's start can take two seconds longer. If the removed machine was left running, gaps stay `unknown`, and the status says why, until it is stopped and the keepers restart.

**Still open.** `scripts/known-bugs 826` is expected to fail: keepers that restart with the old file while the added stores are down record losses, although no disk has failed.
No keeper can mend that. Every file and every answer is then just as after the removal of dead stores, when the losses must be recorded. It would take a record of each removal, apart from the file, which was not tried.
