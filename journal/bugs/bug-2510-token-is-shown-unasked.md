# Bug 2510: the token went to a host that had not asked for it

**Found by** an independent test against stand-ins for tape and S3.

**How it showed.** A data server that never answered 401 or 403 was shown the token 9 times.

**The cause.** Every 4xx was taken for a demand.

**The mend.** Only 401 and 403 are.

**The test.** `TestAnotherHostIsShownTheTokenOnlyOnDemand`.

**The cost.** None.
