# Bug 6480: an owner with many passes and no room saw them all as `running`

**How it showed.** `TestOneTokensPassesLeaveRoomForOthers` failed once in CI, after it had passed many times. Eight passes of one token had used up their share, and for three minutes none said that it was stalled.

**Cause.** A pass is stalled when its tasks keep being handed back, with no more than 20 s between two. A hand-back pauses the worker for up to 8 s, for all of that owner's passes, and they take turns. So each of eight was tried about once a minute.
The test passed only when some pass had its turns close together, before the pause had grown.

**Mend.** A pass whose last task came back also counts its owner's later hand-backs. Multiplying the 20 s by the number of passes was rejected, since a pass would then need two turns, which is twenty minutes with 80 passes.

**Test.** In `TestManyPassesOfOneOwnerAllSayThatTheyHaveNoRoom`, seven of eight passes said nothing before the mend.
