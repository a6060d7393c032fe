# Bug 2304: one outdated report shut a worker out for good

**Who found it.** An independent test of the guards on what users and nodes send.

**How it showed.** `max_frame` was lowered while workers had larger outputs to report. The keepers then knew 0 of 4 workers, and the next run got no result. Giving a store up did the same.

**Cause.** A keeper refused a whole heartbeat for one report that today's map does not allow. A worker repeats a report until an answer tells it to drop it.

**Fix.** The keeper takes such a report for an attempt that was handed back, with the reason, and answers the heartbeat. Neither the frame nor the worker gets a strike.
The checks that still refuse a whole heartbeat depend on no setting, so no honest worker meets them.

**Test.** `TestAReportThatAnEarlierMapAllowedEndsOnlyItsAttempt`.

**Cost.** The same checks are made as before.
