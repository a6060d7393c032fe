# Bug 857: frames that were destroyed beyond a run's end left the status green

**How it showed.** An independent tester found it in the mend of [bug 833](bug-833-refusal-beyond-the-end.md). A run was ended too short. Its buffer acknowledged two more frames, and lost its disk.
They got their loss records, but the status said "Data is safe", and named them nowhere. Only `gaps` showed them.

**Cause.** That mend took lost frames out of a run's count of those beyond its end, and its count of lost frames had always left them out. So they were in no count.

**Fix.** A run's summary counts them as `lost_beyond_end`. They raise the alarm of a loss, keep the run in the status, and count as frames that were sent after the end.

**Test.** `TestFramesLostBeyondARunsEndAreAnAlarm` in internal/keeper/health failed first. `TestARefusalBeyondTheEndIsShownAsALoss` in lab/e2e now asks the status too.

**Cost.** A run's summary has one more key. `wait` and `verify` still speak only of the frames that are part of the run.

**An independent tester.** The case that first showed it passes on a real cluster. Its relatives were sought only in the code.
