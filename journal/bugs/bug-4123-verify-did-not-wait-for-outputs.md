# Bug 4123: `verify` called outputs that were being restored a difference

**Who found it.** An independent test of the archive, as a lead.

**How it showed.** `verify` exited 3 for a sound run, with "the outputs are not safe in ridgeway's archive: the archive is fetching it from tape". Their bundles were cold S3 objects with no receipts.

**Cause.** The check waited for the frames' bundles, but tried the outputs only once.

**Mend.** It waits for both by the same rule.

**Test.** `TestColdOutputsAreRestoredBesideTheFramesAndAreWaitedFor` fails without the mend.
