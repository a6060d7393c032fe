# Bug 808: a dead store's quickest connection counted until its keeper restarted

An independent review found it in the last mend of [bug 303](bug-303-the-window-starves-itself.md). That entry also tells what has since replaced this fix and its tests.

**How it showed.** If a store died or stayed idle, and connections then became many times slower, the site still took them for quick, and bug 303 was back.
With such a store's entry planted in the keeper, `TestSlowConnections` with frames of 50 MB refused a frame after 127 s. Without it the fullest buffer was 3% full. No play has had the death and the slowing themselves.

**The cause.** A store doubts its own quickest connection while first copies are late. The keeper kept each store's last report for ever, and nothing doubted that.

**The fix.** The keeper has one quickest connection to each location, which belongs to no store. Stores report only what they have seen since their last report, and whether a first copy was late.
The keeper applies the stores' own rule to that, so any store's doubt lowers it. A keeper that takes over starts from the stores' last grant.

**The tests.** `TestADeadStoresQuickestConnectionIsForgotten` and `TestTheSitesQuickestConnectionFallsOnlyWhileSomeStoreDoubtsIt`, in internal/link, both failed before the fix.

**The cost.** A report has one more field, which an older keeper ignores. Beside such a keeper, a store goes by little more than its own connections.

An independent tester read the fix and found no fault. Connections that slow down beside a dead store have still not been played on real processes.
