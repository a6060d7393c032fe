# Bug 824: `pass pause` exited 0 and did nothing at a cut-off keeper

**How it showed.** An independent tester found it. The keeper took the pass for complete, though its run had been reopened at the other site. Results went on.

**The cause.** It decided that there was nothing to do from a view that it had not confirmed.

**The fix.** Before an action can come to nothing, the keeper confirms that it is not behind, and otherwise answers 503, so that the client asks the other site. With [bug 834](bug-834-complete-pass-was-not-stopped.md) mended, a pause also always goes to the ledger.

**The test.** `TestAPassThatIsCompleteForNowCanBeStopped` shows that the pause is always written, which a cut-off keeper cannot do. It has no cut: that case was played with the tester's script.

**The cost.** An action on a pass that is over needs the ledger and two locations.

**An independent tester** played the script that had shown this on a real cluster after the mend, and it held.
