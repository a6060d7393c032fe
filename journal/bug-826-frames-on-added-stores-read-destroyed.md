# Bug 826: frames on added stores were recorded as destroyed

**How it showed.** An independent tester found it. A store was added at each site, and a buffer restarted before the keepers did. It saved frames on the new stores. The keepers recorded those as destroyed, and tasks were committed without them.

**Cause.** "Every store has denied it" meant every store of the keeper's own cluster file.

**Fix.** Each buffer and store tells a keeper, once in each life, which machines its file has and how long ago it read it. If it read it after the keeper did, and it has a name that the keeper lacks, the keeper records no loss of a frame or an output, and the status says `The cluster files differ`. Counting every unknown name would have been simpler. But a dead store is removed by restarting the keepers alone, and the running buffers would then have kept its gaps open.

**Test.** `TestNothingIsLostWhileANewerClusterFileHasMoreMachines` in internal/keeper/catalog, and `TestAKeeperLearnsThatItsClusterFileIsOutOfDate` in lab/e2e.

**Cost.** Gaps stay `unknown` until the keepers have restarted. So they do if a node restarts with a file that still has a removed machine. The rule trusts the first step of each procedure, that every machine has the new file: a keeper that restarts with an old one is not protected. The inventory's message has one more key, which older builds pass over.

**An independent tester.** The case that first showed it passes. While a store was being added, a gap stayed `unknown` and the status warned, until the keepers had restarted. After that store's removal gaps got their records, although most nodes ran on with the old file. Every run settled.

**Still open.** `scripts/known-bugs 826` is expected to fail: keepers that restart with the old file record losses, although no disk has failed.
