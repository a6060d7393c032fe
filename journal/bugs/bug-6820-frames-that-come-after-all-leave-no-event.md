# Bug 6820: frames that came after all left no event

**How it showed.** A run of four streams was sent two frames in each, and ended with three. The log said `run_settled` with 4 frames lost, and `pass_complete` with 8 results.
The four frames were then sent. `run list` showed none lost and 12 results, and the log said nothing more. A service that registers a run on those events kept the old counts.

**Cause.** The log ignored a total of losses that fell, since keepers hear of the frames at different times and would otherwise take turns. It spoke of a pass once for each end.

**Mend.** `run_settled` comes again when the run has settled with fewer losses, and `pass_complete` when a complete pass has more results. The first correction comes at once, and later ones once a minute, so a slow resend cannot fill the log.

A pass's results only grow. The losses needed an order among keepers:

| Order | Verdict |
|---|---|
| Among settled views, the lower total is the newer | A keeper that has not heard of a destruction has settled too, and would take the loss back |
| Only the keeper that last spoke may lower the total | It may die, and its successor may be behind |
| The number of loss records | A refusal becomes a loss with no new record |
| The number of times that a frame has become saved, `Record.Savings` | Kept. It only grows, and it rises exactly when a lost frame is saved after all |

**Not covered.** The count of failures in `pass_complete` is that of its moment, and a later redo does not correct it.

**Tests.** `TestFramesThatComeAfterAllAreLogged`, `TestAKeeperThatHasNotHeardOfADestructionDoesNotTakeItBack`, and a late frame in `TestAFollowerOfEventsOutlastsADarkSiteAndAnOutageOfTheLedger`.
