# Bug 834: pausing or cancelling a pass that was complete for now did nothing

**How it showed.** An independent tester found it. Both exited 0. The run's end was corrected, and five more results were committed.

**The cause.** `complete` was taken for final, but a corrected end, a late frame or a lost output sets a pass going again.

**The fix.** Either command pauses such a pass in the ledger, and it still reads `complete`. We did not record the cancellation itself, since that would stall the passes that read a complete one, for good.

**The test.** `TestAPassThatIsCompleteForNowCanBeStopped` failed before.

**The cost.** A complete pass that was paused or cancelled gets no redo of a lost output until it is resumed.

**An independent tester** played the script that had shown this on a real cluster after the mend, and it held.
