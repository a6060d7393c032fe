# Bug 705: `saved` could be withdrawn

**How it showed.** Two keepers of a site could not reach each other, and a store's news was slow. A client that changed keepers saw a saved frame become unsaved.
The simulation's test allowed three seconds for that. Without the allowance it failed after ten seconds of virtual time.

**Cause.** A keeper that could not ask its peer went by the stores' last word, which could be three seconds old.

**Fix.** It now asks the site's stores what they have recorded as saved, before each catalog (`adoptFromStores`, and the new call `saved`). A store that is slow makes the answer a 503.

**Test.** `TestKeepersThatCannotReachEachOtherWithdrawNothing` in lab/sim.

**Cost.** While one of a site's keepers is silent, each catalog takes one more round trip to that site's stores, and waits for the slowest of them, for five seconds at most.

**What remains, and was not attempted.** The keeper can still be behind if the only store with the record fails just then, or if its peer has just started and shows what only another location has recorded.
And if a site is destroyed while a buffer is silent, that buffer's last few saved frames read `unknown` until it returns. Every machine that knew of them is then gone or silent, so no keeper can find out.
To prevent that, a site would have to wait for a third location's record before it shows `saved`, and so could call nothing saved while the other site is dark.

**An independent review** read the fix, and found no way for the stores' answers to show a frame that is not saved. It reproduced the case that remains:
lab/known/frames/saved_reads_unknown.py has a destroyed site and a silent buffer, and is expected to fail.
