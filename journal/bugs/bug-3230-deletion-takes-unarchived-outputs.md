# Bug 3230: a checked deletion purged outputs that were to be archived

**Found by** an independent test of the mend of bug 2005.

**How it showed.** The archives had taken a run's frames, and refused its outputs. `run delete` said "checked", and the run was purged.

**The cause.** The check looked only at raw frames.

**The mend.** Each site's keeper also looks for the bundles of the complete passes that `retention.outputs` names, and sends any that are missing. The record's word that they were copied was rejected as a proof, since the archive may have lost them since.

**The test.** `TestNoRunIsDeletedWhoseOutputsAreYetToBeArchived`.

**The cost.** A deletion reads back the outputs that are on the archive's disks.
