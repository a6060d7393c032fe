# Bug 2329: an unanswered request stopped the archiving in silence

**Found by** an independent test of what the journal had admitted.

**How it showed.** One HEAD got no answer. After 120 s the next run was not archived, and `status` said nothing. This was bug 1720 too.

**The cause.** Each loop did one run at a time, and only failures were reported.

**The mend.** A chore knows its open requests. One that is overdue, after 30 s and a second for each 10 MiB, is named in `status`, and the loop begins the next run beside it. Giving the request up sooner was rejected: an archive may need minutes for a large file's checksum.

**The test.** `TestAnUnansweredHEADIsReportedAndHoldsUpNoOtherRun` and `TestAnUnansweredRequestIsNamedAndHoldsUpNoOtherRun`.

**The cost.** A loop may have four runs under way. With a very slow archive it may so evict more runs than it needs to.
