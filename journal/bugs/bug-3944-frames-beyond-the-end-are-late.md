# Bug 3944: frames beyond a run's end raised "Results are late" for good

**Who found it.** An independent check of a recorded history.

**How it showed.** A run was ended by force below frames that still waited for a worker. Its pass was complete, but `status --check` exited 9 for as long as the run was recent, which would hide a result that was really late.

**The cause.** The monitor counted every frame that it had seen as owed a result.

**The mend.** It leaves out those beyond the end, also in the two metrics.

**The test.** A step in `TestFramesSentToAnEndedRunAreKeptApart`.
