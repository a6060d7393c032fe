# Bug 863: an opening failed for good in a slow moment

**How it showed.** CI found it. `TestAThousandRunsWithLargeParameters` opens 1,100 runs on a cluster with no fault. On a busy machine one opening failed with
"only this site has heard of it", although the client had three minutes of patience left.

**Cause.** The mend of [bug 214](bug-214-wrong-program-or-parameters.md) has a keeper say so if the ledger has not answered in three seconds and no second location in one more.
A keeper cannot tell a cut from a slow moment. Both clients took that answer as final, so `run start` exited 1 on a cluster that was only busy.

**Fix.** Both clients repeat such an opening while their patience lasts, as they repeat any request that may succeed a moment later. An opening can be repeated without harm.
Plain HTTP already got a 503, which says the same.

**Tests.** `TestAnOpeningThatNobodyElseHasHeardOfIsRepeated` in client, and its namesake in python/tests/test_faults.py. The test that showed it is unchanged.

**Cost.** At a site that stays cut off, `run start` with a program or parameters fails after its patience, which is 30 s, and no longer after 4 s. The run is open there from the first attempt.
