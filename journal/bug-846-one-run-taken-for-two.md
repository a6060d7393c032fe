# Bug 846: a run that is opened at both sites of a new cluster can be taken for two

**This bug is open.** It was found while mending bug 808, whose first mend shifted the simulation's draws and made `TestAKeeperThatMissedTheStoresLastWordLearnsItElsewhere` fail.
That test passes again only because a later form of the mend draws as before. Any change to how nodes start may bring the failure back.

**How it shows.** A site is cut off a second after a new cluster first starts. The detector opens its run at that site and at the other, and ends it at the other.
When the cut is over, the keepers say that the run was opened again after its end. The prompt pass stalls, with that verdict, until somebody lets it go on. Nothing is lost.

**The cause.** `openedAnew` in keeper/catalog, from the mend of [bug 215](bug-215-old-results-pass-for-todays.md), sees an opening on empty disks beside an ended run that has another opening. A wiped site that uses a number again looks the same.

**A rule that might mend it,** which has not been tried: record when a run was ended, and take an opening from before then for the same run's. That would trust the two sites' clocks.

**The test.** `TestARunOpenedAtBothSitesOfANewCluster`, in lab/sim, is expected to fail.
