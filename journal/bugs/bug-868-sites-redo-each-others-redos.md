# Bug 868: two sites redid each other's redos without end

**How it showed.** An independent tester found it. The sites lost their route to each other, and both reached the ledger. With `store_grace: 4s`, a run of 44 frames had 482 passes within 70 s, and no physicist could begin another.

**Cause.** Each site redoes the outputs that it cannot read, and either site may take up that redo. Whichever does, the other cannot read the new output, and redoes that in turn.

**Fix.** While the sites are apart, a keeper does not redo a redo's output that it has never heard any store to have (`leftToOtherSite` in keeper/redo.go). The other site made it, and that site's keeper sees to it if its stores fail.
An output that is lost, or whose store has fallen silent, is made again as before. So is every output once the other site has left the ledger.

We kept the first redo of each output, since this site may take it up, and can then read it. Redoing only what has no readable copy here was rejected: the same site may take up every further redo.

**Test.** `TestSitesThatAreApartDoNotRedoEachOthersRedos`, in lab/sim: 48 frames had 293 attempts, and now have 88. The tester's case now ends with 23 passes, none of them a redo of a redo.

**Cost.** A pass whose redo the other site took up is not complete here until the link returns.

## The first redo goes too

Each site still redid every output of the other once: 120 frames had 233 attempts. While the sites are apart, a keeper now leaves the other site's outputs alone, unless another pass reads them.
Never redoing them was rejected, since a chain over both sites' outputs would then wait for the link, though it could be computed. The rule does not apply while a site hears some of the other's stores.

`TestSitesThatAreApartRedoNothingThatExists` was expected to fail, and now passes. The older test got a pass that reads the outputs, so that there are still redos to count: 48 frames have 90 attempts.
