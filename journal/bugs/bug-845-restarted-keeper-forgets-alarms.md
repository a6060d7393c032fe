# Bug 845: a restarted keeper forgot its alarms

**How it showed.** An independent tester found it. The status had alarms for late results and for a loss of seconds ago. After a restart the keeper said "Data is safe", and nothing of late results.

**Cause.** A keeper took all losses in its first sample for history, and a stream's last frame to have closed when it first heard of it.

**Fix.** The first sample goes by the times of the loss records. For each stream's first frame without a result, if it is from before the keeper's start, the keeper asks a machine when it was closed. Working that out from the run's opening and period would have raised false alarms for a run that was opened early.

**Test.** `TestARestartedKeeperRaisesTheSameAlarms` in lab/e2e.

**Cost.** After a restart a keeper asks at most one more question a second for each stream, until that backlog is gone. A buffer's clock that is behind makes those frames look older, though never older than their opened run. Touching records keep the earliest time, so a throttling that began over a minute before the restart, and has just ended, raises no alarm.

**An independent tester.** The case that first showed it passes on a real cluster. Its relatives were sought only in the code.

**The rest.** A `throttled` record now also says how long it lasted, in a fifth item that older records lack. `TestARestartedKeeperRaisesTheAlarmForALongThrottling` was expected to fail, and passes.
The other reasons do not keep it: several keepers write those, each at its own time, and every later time would be news to write to the stores again.
