# Bug 3946: a purge removed the last copies of a run whose bundles the scrub had found gone

*What was left of this is mended in [a copy goes only on proof](../a-copy-goes-on-proof.md).*

**Who found it.** An independent test of runs' lives.

**How it showed.** A run passed the archive's check and was deleted. The only archive then lost its bundles. The scrub recorded that, nothing was copied again, `status` was green, and the purge removed all 16 frames.

**Cause.** A grace could end once the check had passed, whatever was learnt later. And a deleted run was not copied, which is [bug 3945](bug-3945-a-run-in-its-grace-was-not-repaired.md).

**Mend.** `MayPurge` is false while an archive of the map is on record as lacking frames of the run, unless the check was skipped. That is judged again in the ledger's transaction. The grace stands still, `--now` is refused, and `run list` says why.
The run is copied again, and `status` warns if that fails. A loss that no scrub has found before the grace ends is still not noticed, since the check is not repeated.

**Cost.** If the frames cannot be copied again, the room is freed only after a new deletion with `--skip-archive-check`.

**Test.** `TestAPurgeWaitsForBundlesThatAreLostInTheGrace` fails without the mend.
