# Bug 3703: a failure at a full site is committed without its log (open)

**Superseded:** see [the later entry](../a-failure-waits-for-its-log.md).

**Who found it.** An independent check of recorded histories.

**How it showed.** One site's stores had no room for outputs. Each failure whose last attempt ran there had a `log_size`, but its log got 410, and `verify` exited 3.

**Cause.** The worker reports a failure even if no store takes its log. The keeper too commits one whose log it cannot have copied soon.

**Tried.** The worker handed the attempt back when the stores were full. In the finder's script, where only the full site has workers, the failures were then still not all committed after 35 s.
Whether they would be with workers at both sites was not measured, and the keeper's half would remain. So it was taken back.
To store the log at the other site was ruled out by reading. A store takes nothing from the other site's workers, and trusts only its own keepers' permits, which bounds what a worker's key can do. The log would have to travel in the worker's report, which the keeper would then have to store.

**Test.** `TestAFailureWaitsForRoomForItsLog` is expected to fail.

**Cost.** None.
