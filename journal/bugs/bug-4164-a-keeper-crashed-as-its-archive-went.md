# Bug 4164: a keeper crashed if the map lost its `archive` during a deletion's check

**Who found it.** CI, in `TestAKeeperWithAnOldFileKnowsOfTheArchive`, on a very busy machine.

**How it showed.** `run delete` was given just after the other site's keeper had restarted with a file that names no archive. The keeper that served it ended with a nil pointer.

**The cause.** The check saw an archive in the map, listed the run's bundles, and then took the archive from the map anew.

**The mend.** It is handed the archive of the map with which it began. We read the other places that take an archive from the map, and each tests what it got.

**The test.** That test meets the race only now and then, and we wrote none that forces it.
