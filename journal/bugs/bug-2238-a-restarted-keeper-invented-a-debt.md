# Bug 2238: a restarted keeper invented a debt

**Found by** an independent test of `status`.

**How it showed.** A keeper restarted while Corbel was dark. It said that Corbel was owed all 200 frames of a verified run, that they were in one location only, and that each was "still to reach corbel". That hid the real debt.

**Cause.** The debt, the run's summary, the dashboard's map and the frame's story all took a store that had never answered for an empty one.

**Mend.** They go by repair's rule from [bug 2013](bug-2013-a-restarted-keeper-trusted-a-pin.md), so a restarted keeper counts what its neighbour counts. The story says that the frame has reached the other site, and that its store there is unheard.
Saying "cannot tell" would have hidden the real debt too, and a neighbour cannot be asked after a power cut.

**Test.** `TestARestartedKeeperCountsTheSameDebt` failed before.

**Cost.** One look through the list of stores for each stream that is summed up.
