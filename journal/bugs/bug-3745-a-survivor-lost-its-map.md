# Bug 3745: a survivor's disk was given another cluster's map

**Who found it.** An independent test of the operator's tools.

**How it showed.** After the cure for a disaster that left one store, no gap got a loss record, and a run with one never settled.

**The cause.** While the survivor was kept out, it saved the new cluster's map over its own. That map's serial was above the restored one's, so the keepers took themselves for outdated for ever.

**The mend.** A buffer or a store replaces a saved map by one of another founding only once a keeper has said that its disks are of the cluster's incarnation. To wait until they are called foreign would not do, since the map can come first. Revocations are still saved there, since that list only grows.

**The tests.** `TestADiskThatIsKeptOutKeepsItsMap` in internal/gossip and `TestASurvivorThatIsKeptOutKeepsItsMap` in lab/e2e. The first form of the mend missed a disk that is opened late, and a map of an earlier release. The finder's script failed before the mend, and held after it.
