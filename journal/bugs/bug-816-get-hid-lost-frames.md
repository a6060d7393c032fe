# Bug 816: `get --pass --dir` said nothing of lost frames

**How it showed.** An independent tester found it. It wrote seven files for a run of eight frames, and exited 0 with no note.

**The cause.** It counted only the rows of the pass, and a lost frame has none.

**The fix.** It notes the pass's lost frames, and the outputs that were made without some inputs.

**The test.** `TestFetchingAPassTellsOfLostFramesAndARestoreCanBeRepeated` failed before.

**The cost.** None was found.

**An independent tester** played the script that had shown this on a real cluster after the mend, and it held.
