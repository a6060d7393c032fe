# Bug 844: the upgrade from disk format 2 could not go on if a frame had two contents

Keepers no longer allow for a store that knows no digests, since an upgrade stops every node first. Its test is retired: see [the keeper's snapshots](../keeper-snapshots.md).

**How it showed.** An independent tester found it. An emptied store got only the served content back, so its site stayed behind. Going on regardless destroyed the second content.

**The cause.** Only the audit copies a second content, and it began with the call `digests`, which older stores do not know.

**The fix.** A store that does not know the call is compared by its lists. The procedure now waits for `Both sites are up to date` alone.

**The test.** `TestAStoreThatKnowsNoDigestsIsComparedByItsLists` has the rule. The whole upgrade was played with the tester's script, which builds the older version.

**The cost.** While a store is old, each comparison with it lists every frame. That was not measured.
