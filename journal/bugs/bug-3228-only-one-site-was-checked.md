# Bug 3228: only the second site's stores had to show where they stood

**Found by** an independent attack on the mend of [bug 703](bug-703-wrong-site-and-unmounted-ledger.md).

**How it showed.** Near sites had a subnet each. A store on Corbel's subnet was listed at Ridgeway, and ran. After Corbel's loss, 10 of 30 saved frames were nowhere.

**Cause.** We let every store of the first site pass, on the ground that the second's would stop. But those pass by their subnet.

**Mend.** Stores of both sites are checked. One of the first site is spared only where subnets say nothing: if it shares one with both sites' keepers, or has run before and shares none with either.

**Test.** `TestAStoreOfTheFirstSiteMustBeOnItsSubnetToo` failed before.

**Cost.** Half a second at a store's start while the other site is dark, now at either site.
