# Bug 108: a keeper with an old cluster file purged a run that the archive lacked

**How it showed.** An independent review found it. An archive was named, and one keeper of six was not restarted. A script that repeated `run delete` reached that keeper, which deleted the run unchecked and purged it after the grace, while `run list` at the others said that it would not be freed.

**The cause.** Only each keeper's own file said whether there was an archive.

**The fix.** A keeper whose file names an archive puts itself on a list in the ledger (`m/guardian/KEEPER`), and takes itself off if its file no longer does. While any keeper of the cluster is on the list, every keeper refuses an unchecked deletion and purges none.
The purge is decided from the same state of the ledger on which it is written, so a keeper that was paused cannot act on an old list. The list is in the backups. One key for the whole cluster was considered, but nothing could then have withdrawn it.

**The test.** `TestAKeeperWithAnOldFileKnowsOfTheArchive` in lab/e2e.

**Review.** An independent review found that a keeper whose old file named an earlier archive, or one that needed no tape, still checked against that. The list now says which archive each keeper names, and at first the one that was named last stood.
The test has that case. The review also read the list's way through a restore of the ledger, and a dark site's keepers staying on it, and found no fault.

**The cost.** The ledger has a new kind of key, at which a keeper of an earlier version stops. It is written only where an archive is named. A keeper is ready only once the list is right about it, which takes up to a second longer after a change.

**An attempt that failed.** The archive that was named last need not be the newest. A keeper that started late with an earlier file, which said `disk_only`, overruled one that demanded tape, and a run that was not on tape was purged.
Now no keeper deletes while their files name different archives. So a change of archive while a site is dark holds up deletions until its keepers have restarted, or are out of the cluster file.

**Three more ways.** A second review had a run that was not on tape purged in three ways, after a file had come to demand tape.

- The run was deleted under `disk_only`, and was in its grace. The purge asked only whether some archive was checked, and deleting the run again checked nothing.
- The check began under `disk_only`, and ended while the files differed. They were compared only before the check, which can take hours.
- The new file also added a keeper, and only that one had started with it. The others heeded only the keepers that their own file listed, so they deleted with no check at all.

**Their fix.** A deletion records the demand that the run was found to meet, and is purged only while no keeper on the list demands anything else. Otherwise deleting it again checks it anew. The files are also compared after the check.
Every keeper on the list counts. One that a keeper's own file lacks may be new or may have been removed, and only the revocation of its certificate says which. So the list has each keeper's serial, and a name that is used again counts again.

`TestARunIsPurgedOnlyIfItMetWhatEveryKeeperDemands` in lab/e2e plays all three, and failed before. The review's script passed in all three, and has left lab/known.

**Their cost.** A deletion has one more key, and the list a second line. A run that is in its grace during the upgrade, or when the archive changes, must be checked again, even if the new demand is the weaker.
If a keeper is removed and the archive changes later, deletions are refused until that keeper is revoked, and the refusal says so.

**An independent tester** played the review's three ways on a real cluster after the mend, and the run was kept in each.
