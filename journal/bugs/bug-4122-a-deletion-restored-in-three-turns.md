# Bug 4122: a deletion had cold objects restored in three turns

**Who found it.** An independent test of the archive, as a lead.

**How it showed.** With cold S3 objects that had no receipts, `run delete` asked for the manifests, the next one for the frames' bundles, and a third for the outputs. A restored copy stays for two days, so the first could lapse before the last had come. Nothing is lost by that, but the deletion is refused again.

**Cause.** The outputs were checked only once the frames had passed.

**Mend.** They are also checked while the frames wait for the archive. Two turns remain if the manifests are cold too, since a manifest names its bundles.

**Test.** `TestColdOutputsAreRestoredBesideTheFramesAndAreWaitedFor` fails without the mend, on real processes with a stand-in for S3. Its manifests are not cold, and no lapse was played.
