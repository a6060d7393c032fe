# Bug 3102: a listing of a run that did not exist was an empty 200

**Who found it.** An independent test of the reading clients, as part of [bug 3024](bug-3024-go-passes-over-the-verdict.md).

**Cause.** The listings of frames and of prompt results checked neither run nor stream.

**Mend.** They answer 404, which like every denial must be confirmed by two locations, or becomes 503. So does a listing of a stream that neither the run nor the cluster has.
A follower may still come before its run, and `local=true` still speaks only of one site's disks.

**Test.** `test_a_plain_listing_of_no_run_is_refused`.

**Cost.** A program that polls ahead of a run must take 404 for "not yet", or follow.
