# Bug 953: streams that took no part in a run are listed as lost (open)

A run has every stream of the cluster file, from frame 0. So a run of one stream lists all the others as lost, and a stream that is added gets loss records for the time before it existed. Physicists correct their luminosity from those.

No mend has been tried. A run must name its streams, which belongs with keeping runs in the ledger. `TestAnAddedStreamHasLostNothingFromBeforeItExisted` in lab/e2e is expected to fail.
