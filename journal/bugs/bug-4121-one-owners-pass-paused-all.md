# Bug 4121: one owner's stalled pass slowed every other later pass

**Who found it.** An independent test of passes. A pass that had stalled at its owner's share slowed the admin's small pass from 2 s to 17 s.

**Cause.** A worker that hands attempts back is paused for up to 8 s. It had one such pause for all later passes, and the stalled pass renewed it whenever it ended.

**Mend.** A worker has a pause for each owner. In the dispatcher's model, the second owner's pass had 36 of 200 results after 10 s, and now has all. We did not play the tester's case again on real processes.

**Not chosen.** A pause for each pass. An owner may have dozens of passes that all lack room, and each would then waste its own attempts.

**Cost.** A worker that can fetch nothing now hands back one round of attempts for each owner, where it was one for all.

**Test.** `TestAPassWithoutRoomPausesNoWorkerForAnotherOwner` fails without the mend.
