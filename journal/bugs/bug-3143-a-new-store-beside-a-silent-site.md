# Bug 3143: a new store beside a silent site counted before its place was known

The developer who mended [bug 703](bug-703-wrong-site-and-unmounted-ledger.md) found it.

**How it showed.** With no `site_networks`, a new store that could not reach the other site ran, and was stopped only once that site proved to be near.

**Cause.** Silence passed for distance.

**Mend.** A new store takes a silent site for a near one. It runs if its subnet places it, and otherwise waits for that site, and logs the cure. A store that has run before goes on as it did.

**Test.** The dark cases of `TestSitesThatNothingTellsApartDoNotBothTakeFrames`. That on one subnet showed the bug.

**Cost.** While one site is dark, a new or emptied store of the other waits, unless `site_networks` or its subnet places it.
