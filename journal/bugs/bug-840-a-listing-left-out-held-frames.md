# Bug 840: a listing left out frames that were held out of reach

**How it showed.** An independent tester found it. Corbel came back from an outage, and reached the readout but not Ridgeway. It listed 3 of 12 frames, with 200 or 207.

**Cause.** A listing was held only to the frames that were saved, or that this keeper had heard a store claim.

**Fix.** `stored` in `keeper/listing.go` also counts what a buffer has released. While any store is silent, it counts every frame that was sent and is neither in a buffer nor lost. It does not do so always, since the frames of a buffer's failed disk would then stop every listing, as in bug 208.

**Test.** `TestAListingDoesNotLeaveOutFramesThatAreHeldOutOfReach` in lab/e2e. It failed without the fix.

**Cost.** If a store is silent and a buffer has lost frames that have no loss record yet, their stream cannot be listed.

**An independent tester.** The script that first showed it passes. A run that is being taken, and one with lost frames, are still listed with a site dark, and with the buffer away.

**Still open.** `scripts/known-bugs 840` is expected to fail: if the buffer loses its disk while the site with the frames is silent, the site that was dark lists 1 of 12 frames with 200. Nothing that it reaches knows of the others. A keeper could refuse every listing while a site is silent and a buffer has a new disk, which was not tried.
The buffer would have to remember, over restarts, that it has not heard both sites since its disk was empty. A new cluster that starts with a site dark would then list nothing.

**Since then,** [one rule for denials](../one-rule-for-denials.md) has mended what was left open here, and its script has become a test.
