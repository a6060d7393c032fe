# Bug 895: a run was deleted while its lost frames were arriving

**How it showed.** An independent tester found it. A run had ended with one stream recorded as lost. Its sender then sent those frames, one a second, and `run delete --force` exited 0. The frames that followed were kept as late ones.

**The cause.** Since bug 876 such a run counts as receiving frames. But an ended run was refused only if it was also short or unsettled, or had late frames or frames beyond its end. This one is settled between any two frames, as each is saved or lost.

**The mend.** A keeper notes when a frame with a loss record turns up in an ended run. While that is recent and the run still has lost frames, a deletion is refused, forced or not.

**What we turned down.** To refuse every run that has lost frames and has lately received any would hold up the deletion of each such run just after its end.

**What it costs, and what is left.** After a lost frame has turned up, a run that still lacks others cannot be deleted for ten seconds, or for three of its periods if that is longer.
As in bug 876, a keeper that has just started knows only from the next frame on.

**The test.** `TestLostFramesThatTurnUpAreFillingTheirRun` has the keeper's view, and `TestARunWhoseLostFramesAreArrivingIsNotDeleted`, in lab/e2e, has the command.
