# Bug 916: a keeper that lacked the new stores denied an uploaded file

**How it showed.** An independent tester found it. While stores were being added, one keeper had restarted, and put files on them. The other answered 404 for 6 to 10 of 12 files, until it restarted too.

**The cause.** A keeper took the denial of every store in its own cluster file as final, though it had been told that there were more.

**The fix.** Such a keeper answers 503 for a file that it cannot find, also when a pass or a run names that file. It already recorded no lost frame in that state.

**The test.** `TestAKeeperThatLacksNewStoresDeniesNoFile` failed first, and the tester's script now holds.

**The cost.** Until that keeper restarts, a file that does not exist gets 503 from it too.

**What is left.** A keeper learns of the new stores from an old machine that has restarted. The procedure restarts the stores before any keeper, so it knows in time. In another order it may not.
