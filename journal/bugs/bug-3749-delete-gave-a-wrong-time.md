# Bug 3749: `run delete` gave a wrong time for the grace

**Who found it.** An independent test of the operator's tools.

**How it showed.** For a deleted run with a late frame, it said that the room would be freed in about 0 s. So it did with `--force`, which begins a new grace.

**The cause.** The time waited for an earlier step of the deletion was subtracted, and late frames were ignored.

**The mend.** Only the present step's time counts. With late frames, the command says that the room is not freed.

**The tests.** `TestARepeatedDeletionHasWaitedForNothing` in internal/keeper/deletion and `TestDeletePromisesNoRoomThatLateFramesKeep` in cmd/butterfly. The finder's script failed before the mend, and held after it.
