# Bug 216: "Data is safe" while saved frames were destroyed or out of reach

**How it showed.** An independent review destroyed saved frames of a run that three later runs had followed, and no keeper raised an alarm. With Corbel dark and a Ridgeway store emptied, no machine that answered had half of a run, and the verdict stayed green.

**The cause.** New losses were looked for only in the runs that status lists, and a run left that list at the moment of its loss record, since nothing was owed any more. The warnings looked only at frames that were not yet saved.

**The fix.** Losses are compared over all runs, also those in their grace. A run whose saved frames were destroyed stays in the status, with its line in the verdict. The verdict warns of saved frames, in any run, that no answering machine has.

**The tests.** `TestTheVerdictsCoverARunThatIsNoLongerRecent` failed before, on a real cluster. The rules are in `TestALossInARunThatIsNotListedIsAnAlarm`, `TestASavedFrameThatOnlyADarkSiteHasIsUnreachable` and `TestTheSmallestDebtIsSeenAtOnceBesideLiveFrames`.

**The cost.** A run has the new key `destroyed`. A keeper adds up one cached figure a run every second, and works them all out again when a machine comes or goes.

An independent review read how losses and copies are added up, and found no run that is left out. It did not play the case again.
