# Bug 3534: a halted pass that had lost an output stopped every copy of its run

**Who found it.** An independent test of the mend of [bug 3023](bug-3023-a-tree-lacks-replaced-outputs.md), before any release had it.

**How it showed.** `gfal-copy` failed with 503, and 0 of 4 raw frames. The manual said to ask again later.

**Cause.** The listing awaited a redo, which a paused or cancelled pass does not get.

**Mend.** A cancelled pass is never whole, and nothing calls it so. Its listing has what exists, without its destroyed outputs.
A paused pass may have been complete, since cancelling such a pass only pauses it. A short copy of it would be bug 3023 again. So its listing still fails, and now names the cure, as the manual does: resume the pass, or discard it.

**Test.** `TestAListingWaitsForNoOutputThatWillNotCome`.

**Cost.** None.
