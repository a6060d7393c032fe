# Bug 808: a dead store's quickest connection counts until its keeper restarts

**This bug is open.** An independent review found it in the last mend of [bug 303](bug-303-the-window-starves-itself.md).

**How it shows.** If a store dies or stays idle, and connections then become many times slower, the site still takes them for quick, and bug 303 is back.
With such a store's entry planted in the keeper, `TestSlowConnections` with frames of 50 MB refused a frame after 127 s. Without it the fullest buffer was 3% full. No play has had the death and the slowing themselves.

**The cause.** A store doubts its own quickest connection while first copies are late. `Allocator.quickest` keeps each store's last report for ever, and nothing doubts that.

**A rule that would mend it,** which has not been tried: the site's quickest connection is doubted whenever any store's is.

**The test.** `TestADeadStoresQuickestConnectionIsForgotten`, in internal/link, is expected to fail.
