# Bug 846: a run that is opened at both sites of a new cluster can be taken for two

**This bug is mended for a keeper that was running before the cut, and open for one that was not.** It was found while mending bug 808, whose first mend shifted the simulation's draws and made `TestAKeeperThatMissedTheStoresLastWordLearnsItElsewhere` fail.

**How it showed.** A site is cut off a second after a new cluster first starts. The detector opens its run at that site and at the other, and ends it at the other.
When the cut is over, the keepers say that the run was opened again after its end. The prompt pass stalls, with that verdict, until somebody lets it go on. Nothing is lost.

**The cause.** The first keeper draws the incarnation as soon as the machines have answered, and it takes a second more to reach them. A site that was cut off in that second began its runs as `Early`, as a wiped site does, and the other site did not.
`openedAnew` in keeper/catalog, from the mend of [bug 215](bug-215-old-results-pass-for-todays.md), takes such a pair for a number that was used again.

**The fix.** A keeper that has heard from every store and buffer that it has no incarnation knows that the cluster is new. Its runs are not `Early` (`Census.Blind`). A wipe that misses a site is told as before, since that site is silent or has its incarnation.
Comparing the time of the opening with that of the end was rejected, because the wall clock is to decide nothing.

**Tests.** `TestARunOpenedAtBothSitesOfANewCluster`, in lab/sim, failed with seed 4. `TestAKeeperIsBlindUntilItKnowsTheIncarnationOrThatTheClusterIsNew` has the rule.

**Cost.** None.

**Still open.** A keeper of that site that starts only after the cut, or had not heard every machine before it, knows nothing, and its stores' disks are empty. It cannot tell itself from a wiped site, so the pass still stalls and says so.
`TestARunOpenedAtBothSitesOfANewClusterWhoseKeepersRestart` is expected to fail.
No mend is possible without the wall clock. A site that was wiped and cut off, and then given a number that the other site had ended, shows the same records and gives the same answers. There the pass must stall (bug 215).

**Closed** by [keeping runs in the ledger](../runs-in-the-ledger.md). A second opening is no longer taken for a reused number, and the test is an ordinary one.
