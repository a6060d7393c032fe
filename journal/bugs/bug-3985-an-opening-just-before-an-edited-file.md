# Bug 3985: a run that was opened while the cluster started with an edited file took the old one

**Who found it.** An independent test of [bug 3981](bug-3981-an-opening-under-an-old-map.md)'s mend.

**How it showed.** Every machine got a file with a new stream and a new default, and all were restarted. A run was opened before the ledger was up. In about half the tries its results had the old default, and the new stream was not missed.

**The cause.** The ledger took the queued opening just before the file became the map, so the two agreed.

**What failed.** We first had a keeper take no opening until it had compared its own file with the map. But a changed pass needs every keeper's consent, so the first to reach the ledger is refused, 400 ms before the second succeeds.

**The mend.** A keeper whose edited file has yet to be compared, and is that of a buffer or a store in another location too, puts that file's new streams into an opening. If the file has other defaults for it, the prompt pass stalls.

**The cost.** If such an edit is refused all the same, that run has loss records for a stream that the cluster never got, or a needless stall.

**The test.** `TestAnOpeningBeforeAnEditedFileIsTheMapHidesNoneOfItsChanges`.
