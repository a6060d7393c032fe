# Bug 868: two sites redid each other's redos without end

**How it showed.** An independent tester found it. The sites lost their route to each other, and both reached the ledger. With `store_grace: 4s`, a run of 44 frames had 482 passes within 70 s, and no physicist could begin another.

**Cause.** Each site redoes the outputs that it cannot read, and either site may take up that redo. Whichever does, the other cannot read the new output, and redoes that in turn.

**Fix.** While the sites are apart, a keeper does not redo a redo's output that it has never heard any store to have (`leftToOtherSite` in keeper/redo.go). The other site made it, and that site's keeper sees to it if its stores fail.
An output that is lost, or whose store has fallen silent, is made again as before. So is every output once the other site has left the ledger.

We kept the first redo of each output, since this site may take it up, and can then read it. Redoing only what has no readable copy here was rejected: the same site may take up every further redo.

**Test.** `TestSitesThatAreApartDoNotRedoEachOthersRedos`, in lab/sim: 48 frames had 293 attempts, and now have 88. The tester's case now ends with 23 passes, none of them a redo of a redo.

**Cost.** A pass whose redo the other site took up is not complete here until the link returns.

**What it leaves.** While new outputs keep coming during such a cut, each site still begins one redo of each pass every half `store_grace`. The rule does not apply while a site hears only some of the other's stores.

`TestSitesThatAreApartRedoNothingThatExists` in lab/sim shows the redos that are left, and is expected to fail: 120 frames had 233 attempts, and 120 with a `store_grace` that outlasts the cut.
