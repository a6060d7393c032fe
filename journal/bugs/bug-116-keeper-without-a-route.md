# Bug 116: a keeper with no route to the other site stopped the repair of its share

**How it showed.** An independent review gave one of Corbel's three keepers no route to Ridgeway's stores, and emptied a Corbel store. That keeper's streams were never repaired, while its two peers stood by.

**The cause.** Streams were shared among the keepers that answered each other, whatever each could reach. Recording frames as saved, and settling outputs, went by the same shares.

**The fix.** In the census that they already take, keepers say which buffers and stores they miss, and whether they miss the ledger. One that is outdone by another gets no share. If each misses something that the other reaches,
both look after both shares. A difference counts once it has lasted 4 s, since keepers notice a failure at different moments.

We considered having any keeper take up a need that stands still. But backfill goes oldest first, so in a long one most streams stand still for hours, and the keeper without a route would go on making extra copies that the others drop.

**The tests.** `TestAKeeperWithoutARouteHoldsUpNoRepair`, in the simulation, took 125 s to catch up without the fix, and takes 20 s. `TestEveryShareHasAKeeperForEachMachineThatAnyReaches` tries all 512 cases of three keepers and three machines.

**The cost.** Two more fields in the census. While two keepers each miss a different store of the other site, one may keep making extra copies that the other drops. That wastes work inside the site, and loses nothing.

An independent review read the rule for a stream that nobody looks after, with keepers that are down or whose census is missing, and found none.
