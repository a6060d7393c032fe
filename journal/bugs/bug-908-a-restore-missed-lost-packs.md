# Bug 908: `ledger recover` did not notice that packs were gone

An independent review found it.

**How it showed.** While a site is dark, packs stay in the ledger, and their only other copies are on the lit site's stores. If those copies were lost with the ledger, the restore succeeded and named no doubt.
The packs' results could then be neither read nor listed, though a restore promises every result that was ever shown. No frame got a second result.

**Cause.** A backup is stored only after the packs that it names, and the restore took them to be there still.

**Fix.** A lost pack is one more doubt, so the restore refuses and names the first. It reads each pack and index that was still in the ledger, and checks its sum. For the others it asks the stores' inventories.
A purged run's packs are not looked for.

**Test.** `TestARestoreThatMeetsALostPackForgetsNoResult` and `TestARestoreReadsEachPackThatWasLostWithTheLedger` fail without the fix. `TestARestoreDoesNotMissThePacksOfAPurgedRun` guards against a needless refusal. Their etcd is real, and their stores are stand-ins.

**Cost.** A restore reads those packs one after another: about 400 after two hours with a dark site, at Halcyon's rate. The time was not measured. A pack that was lost long ago makes every later restore need `--accept-loss`, until its run is purged.

**Older packs** were at first only looked up in the inventories, so one whose copies had all rotted went unnoticed. The stores now read one sound copy of each pack of the runs that are not purged, all at once and from their own disks (`TestAPackIsReadUntilOneCopyIsSound`).
That costs a restore one small read for each 4,096 results. We have not timed it at a year's million packs.
