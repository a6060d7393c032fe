# Bug 829: `run restore` could not be run again once it had ended the run

**How it showed.** An independent tester found it. It exited 6 and advised a new number, which would have restored the run twice.

**The cause.** It always opened the run, and an ended run cannot be opened.

**The fix.** It does not open a run that has ended with the same length, program and parameters, `restored_from` among them. The frames are sent again, so other bytes are still refused.

**The test.** The second half of `TestFetchingAPassTellsOfLostFramesAndARestoreCanBeRepeated` fails without the mend.

**The cost.** None was found.

**An independent tester** played its script, which held. A restore into a run that had since been deleted was refused.
