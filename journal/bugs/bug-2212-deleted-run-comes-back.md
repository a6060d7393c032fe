# Bug 2212: a recall brought a purged run back

**Found by** an independent test of the archive.

**How it showed.** An evicted run was deleted with `--now` during its recall. 64 of its 80 frames came back as late frames, and an alarm blamed a sender.

**The cause.** A deletion named only the frames that were on disks, and neither the recall nor the store looked for one.

**The mend.** A deletion cancels the run's chores, and a store takes no retrieved frame of a deleted run. A frame can still land between a deletion's survey and its record, so the record of an archived stream has the extent of its copies, for the deletion to name too.

**The test.** `TestARecallBringsNothingBackOfAPurgedRun`.

**The cost.** One extent for each archived stream in the run's record.
