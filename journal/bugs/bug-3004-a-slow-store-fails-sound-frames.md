# Bug 3004: a slow store gets sound frames committed as failed

**Who found it.** An independent check of a recorded history on bad links.

**How it showed.** One store's network carried 250 kB/s, and the other site had no workers. 5 of 18 frames were committed as failed, though no program had seen them.

**Cause.** An attempt's time limit counted from its grant, and a report did not say that it was still fetching.

**Mend.** A running attempt's report says whether it is transferring: fetching inputs, or storing the output. The keeper leaves that time out, with the heartbeat's interval on either side.
Transfers that outlast the limit by themselves are handed back, and the frame's next get twice as long. So a store that is slow for good still gives a result in the end.

**Rejected.** Never to stop a transfer: a worker that was stuck in one, or said so, would keep its lease for ever. To hand back at a fixed limit: a frame that always needs longer would never be done.

**Tests.** `TestOnlyTheProgramsTimeCountsAgainstAFrame` and `TestATransferThatNeverEndsIsGivenUp`, in internal/keeper/dispatch. The first failed without the mend.

**Cost.** No further message or byte. A worker takes its lock twice more for each task.
