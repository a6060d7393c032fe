# Bug 2320: staged bundles were never released

**Found by** an independent test against stand-ins for tape and S3.

**How it showed.** With room for four bundles on the tape's disks, a second recall of three timed out.

**The cause.** A request's id was forgotten, and no release was sent.

**The mend.** Each file is released once it is read. What a run's chores leave behind, its manifests too, is cancelled and released once it has none.

**The test.** `TestStagedFilesAreReleased`.

**The cost.** Two more requests for each staged file. The pins of a keeper that dies lapse by the archive's own rule.
