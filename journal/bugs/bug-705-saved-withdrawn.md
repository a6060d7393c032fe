# Bug 705: `saved` could be withdrawn (open in part)

**See [the later entry](../going-on-without-a-dead-buffer.md),** which ends 705 and 1364, and the part of 1480 that follows a 201.

**How it showed.** An independent review found it. Two keepers of a site could not reach each other, and a store's news was slow. A client that changed keepers saw a saved frame become unsaved.
The simulation's test allowed three seconds for that. Without the allowance it failed after ten seconds of virtual time.

**Cause.** A keeper that could not ask its peer went by the stores' last word, which could be three seconds old.

**Fix.** It now asks the site's stores what they have recorded as saved, before each catalog (`adoptFromStores`, and the new call `saved`). A store that is slow makes the answer a 503.

**Test.** `TestKeepersThatCannotReachEachOtherWithdrawNothing` in lab/sim.

**Cost.** While one of a site's keepers is silent, each catalog takes one more round trip to that site's stores, and waits for the slowest of them, for five seconds at most.

**What remains, and was not attempted.** The keeper can still be behind if the only store with the record fails just then, or if its peer has just started and shows what only another location has recorded.
And if a site is destroyed while a buffer is silent, that buffer's last few saved frames read `unknown` until it returns. The catalog's `as_of` is zero meanwhile.

**Why the last has no mend.** With Corbel dark, Ridgeway must call a pinned frame saved on the word of its own stores and the readout (B1, P4), so only those two locations can know of it.
Let Ridgeway then be emptied, and the readout be silent. All that answers is the same as in a history in which the frame was never sent, and there it must not be called saved (B9).
What is left is to give no catalog. But the keeper cannot tell either history from a restart of its stores with one buffer down, when a catalog is promised once the other site has been heard (P10).
If only one buffer of several is silent, its neighbours could have kept the record for it. That would narrow the case and not remove it, and would make each `saved` wait for a further machine. It was not built.

**An independent review** read the fix, and found no way for the stores' answers to show a frame that is not saved. It reproduced the case that remains:
lab/known/frames/saved_reads_unknown.py has a destroyed site and a silent buffer, and is expected to fail.

`TestAKeeperThatIsApartWithdrawsNothingWhenAStoreFails` in lab/sim shows the store that fails, and is expected to fail. The other store must be slow too, or it has the record as well.
One of three seeds showed it, and none did without the store's death, or with keepers that reach each other.
`TestAKeeperThatIsApartWithdrawsNothingWhenItsPeerStarts` shows the peer that has just started, beside slow stores. All three seeds that were tried showed it, and none did with keepers that reach each other.

**Both of those are mended, and are ordinary tests.** Two keepers that cannot ask each other share only the site's stores, so each now answers only once the stores have recorded all that it shows. That covers the peer that has just started.
If a store is missing, it may have had the only record. The keeper then asks the buffers, where nearly every `saved` begins, and waits until the remaining stores have recorded that too.

We did not simply adopt the buffers' word: `saved` would then rest on a buffer's memory, and the hole would only move. Nor did we mark such a catalog as behind.
A dead keeper beside a dead store is common, and every command would then have failed for as long as that lasted.
The cost is that such a site's catalog waits for one more record, and is a 503 if its stores cannot write one in three seconds.

What is left needs a silent buffer too, or a frame that repair saved, of which its buffer knows nothing.

**Standbys narrow the case.** A keeper that sees a buffer fall silent tells its standby what is saved. So the site must now go before it has noticed, and the script kills it first.

**Bug 1524: a slow buffer passed for one with nothing to say.** The keeper gave the buffers half a second, and went on without those that had not answered. A change in the keepers' timing made seed 11 of `TestAKeeperThatIsApartWithdrawsNothingWhenAStoreFails` show it.
It now waits, or answers 503, for each buffer that it has heard in the last 20 s, unless the call fails outright. So with a keeper and a store missing, a buffer that is cut off costs that site's catalog 20 s.

## A second reading of the proof, and an attempt

The proof shows that no keeper can give the right catalog. It does not show that a keeper must give one: a site's restart beside a silent buffer is two faults, and then it may refuse.

We tried that, by letting only all the buffers, and no longer the other site, inform a site whose stores have restarted. The script then saw nothing withdrawn, since Ridgeway gave no catalog at all in 60 s.
But a store with an old disk looks like any that has restarted. So after a power cut with one dead buffer, neither site would vouch for any catalog or serve any frame until that buffer was mended or given up. Two existing tests forbid that, and we did not keep it.
Refusing only for the silent buffer's unsettled runs was not tried, and nor was having a second buffer record each `saved` before it is shown. The bug stays open.
