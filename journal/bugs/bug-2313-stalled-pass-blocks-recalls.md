# Bug 2313: a stalled pass kept other passes from their evicted frames

**Found by** an independent test of the archive.

**How it showed.** Beside another run's stalled pass, a sound one had none of 40 results after 60 s. Two runs that were each partly recalled blocked each other likewise.

**The cause.** Passes have a third of the stores, and frames that no task could read counted against it.

**The mend.** A run that is itself waiting for a recall does not count. Nor does one that only stalled passes await, except against further runs of those passes, or one broken program would have a year recalled. Evicting a stalled pass's frames was rejected, since it would ask for them again. A pass's `incomplete` names what delays its recall.

**The test.** `TestOnlyPassesThatCanGoOnHoldUpARecall`.

**The cost.** Each stalled pass may keep a third of the stores, until they are 80% full.
