# Bug 851: leaving a loop over results could panic

**How it showed.** It was found while testing the commands: `results --json >/dev/full` panicked while the ledger was away.

**Cause.** If only keepers that may be behind answer, the Go client lists what one of them knows, and then yields `ErrBehind`. It did that even if the caller had left the loop.

**Fix.** `Client.ask` passes on that the caller has stopped.

**Test.** `TestACallerMayLeaveTheResultsOfAKeeperThatIsBehind` in client. It panicked without the fix.

**Cost.** None.
