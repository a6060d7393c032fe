# Bug 2301: a purge during a copy killed both keepers

**Found by** an independent test of the archive.

**How it showed.** A run of 20 streams was deleted with `--now` while it was being archived. Both keepers died of a division by zero.

**The cause.** A run was worked through on one old survey. For a purged run a gather gave no frames and no error, and the mean size of none was taken.

**The mend.** A gather fails unless it finds every frame that it was asked for. Each part of a run is held against the run's record before it begins, and a deletion cancels the run's chores. Guarding only the division would have left a purged run being sent for hours.

**The test.** `TestKeepersOutliveThePurgeOfARunThatIsBeingCopied`.

**The cost.** None.

Since the mend of bug 2005, that deletion is refused. The case was played again with `--skip-archive-check`, and no keeper died.
