# Bug 3024: the Go client passed over what the others point out

**How it showed.** An independent test of the clients found it. `Get` gave an incomplete output with no error, and `Frames` and `Results` gave nothing for a mistyped run.

**Cause.** The client told the keeper that it heeds doubt, but only the commands did. The keeper's listings check neither run nor stream.

**Mend.** Reads of outputs no longer say so unless `AsItIs` is set, as the commands do, and so get the keeper's 409 as an `ErrIncomplete`. After an empty listing the client asks whether the run and the stream exist. Over plain HTTP such a listing is still an empty 200, on which those who poll ahead of a run may rely. That is open as bug 3102.

**Test.** `TestOnlyAWholeOutputIsRead` and `TestAListingOfNoRunFails`. `test_a_plain_listing_of_no_run_is_refused` in python/tests/test_verdicts.py is expected to fail.

**Cost.** The keeper judges each output that a Go program reads.
