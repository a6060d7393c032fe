# Bug 2319: S3 addresses expired while they waited

**Found by** an independent test against stand-ins for tape and S3.

**How it showed.** 20 expired, 28 sound bundles were sent again, and the run was not evicted in 100 s.

**The cause.** An address was signed before its turn, and any failed read had the bundle sent again.

**The mend.** It is signed when its turn has come. Only a file that is shown lost is sent again. A chore remembers what it has read until its stream's check is whole. In the same case none expired, and none was sent again.

**The test.** `TestAReadThatIsRefusedHasNothingSentAgain`.

**The cost.** None.
