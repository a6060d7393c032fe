# Bug 3042: one failing pass kept every drain from ending

**Found by** an independent test of upkeep.

**How it showed.** A pass failed on every frame, with a line on standard error, and stalled. Draining stores then had "4.2 kB left" until somebody cancelled that pass.

**Cause.** The logs of failures that are not committed are pending copies, which repair neither moves nor drops. The debt leaves them out, but `Drained` also demanded that the store have no bytes at all.

**Mend.** Attempts that are not committed no longer count there either. A result is committed only once its bytes have been copied to a second machine, so one whose store has been removed is tried again, as after any lost disk.

**Test.** `TestADrainWaitsOnlyForWhatIsCommitted` failed before.

**Cost.** A look through all series for each `status`, but only while a draining store has nothing else left.
