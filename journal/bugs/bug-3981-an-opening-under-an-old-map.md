# Bug 3981: a run that was opened under an old map had old parameters and a silent gap

**Who found it.** An independent test of the operator's tools.

**How it showed.** A stream was added and a default of the prompt pass was changed, with `cluster apply`. A run was then opened at a keeper that lacked that map, because its site was cut off, or because the authority had been replaced and the ledger was not yet up. Every result was made with the old default, and `wait` exited 0. The added stream sent nothing, and `gaps` did not miss it.

**The cause.** An opening fills in its streams and defaults from its keeper's map, and the ledger took them as they came.

**The mend.** An opening carries the keys that were given, and a digest of what its keeper's map made of them. Whoever has the ledger take an opening first takes up the ledger's map, and holds the opening against it:

- The run also gets the streams that its wildcards name among those that it began with, or else among the map's. So a stream that was added after the run's first frame still only joins it.
- If the defaults differ, the prompt pass stalls, as it does for a run that was opened twice.

**What we weighed.** A keeper with no map could refuse the opening, but one that is cut off cannot know that its map is old. The ledger could fill in the defaults anew, but the client has by then been told the run's parameters, and a repeat of its request would not match the record.

**The cost.** The pass also stalls if the defaults were changed after the opening was queued and before the ledger took it. `pass accept-parameters` ends that. A queued opening has its given keys twice.

**The test.** `TestAnOpeningUnderAnOldMapHidesNoStreamAndNoChangedDefault`.
