# Bug 2611: a stream that sent nothing had no bundle in the archive

**Found by** an independent test of the archive.

**How it showed.** The archive had one of the two bundles that `bundles` listed, so `run restore` and a guarded deletion both refused.

**The cause.** Bundles with no members were dropped, and a stream with no frames was never due.

**The mend.** They are copied like any others, also for outputs. The keeper sends them itself.

**The test.** `TestTheArchiveLearnsOfASilentStreamAndOfACorrectedEnd`.

**The cost.** None.
