# Bug 2109: a pass that began just after `cluster apply` took the old build

**How it showed.** An independent test of the operator's tools found it. A release of 4 GB was applied. A trial that began when the command returned had 4 of 4 outputs from the old program. The next run took that too, and stalled at 2 of 48.

**Cause.** A worker offers the old build until it has read the new one, and keepers counted those offers. The count itself is also a moment old.

**Mend.** A heartbeat names the map whose programs the worker has read. A keeper notes which map last changed each program's `command`, `dir` or `build`, and drops every offer from before that one. A vote names the oldest map by which it was counted, and no pass takes one from before the change.

**Rejected.** If the worker only withdrew the program at once, the last vote would still stand, and so would the offer of a worker that has yet to hear of the map.
A checksum of the definition in each offer would shut out a worker that rightly runs its own, newer file.

**Test.** `TestNoPassTakesABuildThatANewMapHasReplaced`, which failed with the two rules taken out.

**Cost.** One number in each heartbeat. When such a key changes, that program's running attempts are repeated, even if the build turns out to be the same.
