# Bug 3001: with `sites` in another order, sound frames were committed as failed (mended)

**Who found it.** An independent check of clients' records against the promises.

**How it showed.** One site's keepers started with a file that listed the sites the other way round. Frames that failed only at Corbel were never tried at Ridgeway, and `wait` exited 0.

**The cause.** Keepers told each other their site by its place in their own file's list, so both were site 0.

**The mend.** That number, and a stream's first site, now follow from the sites' names. Sorting the list itself was rejected, since it is also the order in which `status` and the dashboard show them.

**The test** is `TestNodesAgreeOnTheSitesInWhicheverOrderTheyListThem`. It fails without the mend.

**The cost.** None.
