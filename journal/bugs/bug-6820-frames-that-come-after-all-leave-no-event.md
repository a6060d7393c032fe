# Bug 6820: frames that come after all leave no event

This bug is open. A run of four streams was sent two frames in each, and ended with three. The log said `run_settled` with 4 frames lost, and `pass_complete` with 8 results.
The four frames were then sent. `run list` showed none lost and 12 results, and the log said nothing more. A service that registers a run on those events keeps the old counts, and never hears of the new results.

`runNews.losses` ignores a total that falls, since keepers hear of the frames at different times and would otherwise take turns. `completion` speaks once for each end.

A mend for the results could keep each pass's count in `saidOfRun`, and speak again when a complete pass has more, since that count comes from the ledger. The losses need some such order too. Neither was built.
