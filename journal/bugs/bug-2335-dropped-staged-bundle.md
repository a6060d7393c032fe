# Bug 2335: a staged bundle that was dropped was awaited for ever

**Found by** an independent test against stand-ins for tape and S3.

**How it showed.** The tape dropped the first bundle before the last had come. No bundle was read in 100 s, and no problem was named.

**The cause.** All of a stream's bundles had to be on disk at once, and each was asked for once.

**The mend.** Each is read as it comes, with 64 of a stream asked for at a time. One that has come and gone is asked for again at once, and one that has not come after doubling pauses. A tape that brings nothing for an hour is reported.

**The test.** `TestAStagedFileThatIsDroppedIsAskedForAgain` and `TestATapeThatBringsNothingIsAskedAgainAndReported`.

**The cost.** A file that waits for an hour is asked for about eight times.
