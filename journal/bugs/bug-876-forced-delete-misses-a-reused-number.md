# Bug 876: a forced deletion took a run that was being taken under a deleted number

**How it showed.** An independent tester found it. Run 1 had 90 frames and was purged. The detector then used its number again. `run delete 1 --force` exited 0 and deleted the new frames, although one was coming each second.

**The cause.** A run counted as receiving frames only when one of its streams got longer than it had ever been, and a keeper remembers a deleted run's length.
Frames that came below a stray one of a high number, or that filled a gap, were missed in the same way.

**The mend.** For a deletion, a run is receiving frames if the keeper has lately heard of any frame that it had not seen, or of a late frame that no machine had. Copies between machines do not count.
Which run is the live one still goes by length, so that a frame which is sent again does not change it.

**What it costs, and what is left.** Late frames can be deleted only once none has come for ten seconds, or for three of the run's periods if that is longer.

**A keeper that has just started** knew that a run is receiving frames only from the next frame on, and deleted it before that. A machine's first answer does not say when its frames came.
The keeper now answers 503 for as long as a frame at that moment would have counted, so the client asks another, or waits. The frames' closing times would have spared that wait, but they are another machine's clock.
A run that is finished is deleted at once, as before.

**The tests.** `TestFramesThatMakeNoStreamLongerAreBeingReceived` and `TestRestartedKeepersDoNotDeleteARunThatIsReceivingFrames`.
