# Bug 2312: a dead standby kept other buffers' gaps unknown

**Who found it.** An independent test of the core.

**How it showed.** One buffer of three died for good. Frames that the other buffers' streams then skipped stayed `unknown`, with no loss record. The same scenario passed at f8cda1f, which had no standbys.

**Cause.** Every buffer that may have taken a frame must deny it, and nothing could speak for a silent one.

**Mend.** [A fence](../a-fence-for-standbys.md): a standby takes nothing until another machine knows that it is standing in. That entry has the options, the cost and what is left.

**Test.** `TestADeadStandbyHoldsNothingUp` and scenarios/short/dead-standby.yaml. `TestNoFrameIsDeniedThatADeadStandbyMayHaveTaken` and `TestTheOthersSpeakForASilentStandbyOnlyIfItCanHaveTakenNothing` guard the other side.
