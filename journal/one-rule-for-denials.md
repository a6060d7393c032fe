# One rule for denials (bugs 820, 822, 840 and 866)

**The problem.** Four places decided that a frame did not exist, each in its own way. A loss record passed over a store that had been silent for `store_grace` (822), but waited without end for a dark site (866). A 410 asked only the stores that answered (820).
A 404 and a listing believed a buffer that had lost its disk (840). `TestABufferThatMayHaveForgottenDeniesNothingBesideADarkSite` got a false 404, a false 410 and two short listings.

**The rule** is in keeper/catalog/denial.go. Every buffer that may have taken the frame must deny it, and so must every store, unless those buffers are *witnesses* to the run and have never had the frame.

**Who is a witness** was the hard part, since a buffer cannot tell an old disk from its own.

| Option | Verdict |
|---|---|
| It started before the run was opened, by the clocks | Clocks may be wrong, and frames may come before the opening |
| The keeper has heard every store since the buffer started | Right, but a keeper that restarts beside a dark site forgets it |
| The run's number is above all that both sites knew of when the buffer started | Kept at first, and then removed: see [bug 822](bug-822-loss-beside-a-silent-store.md) |
| The buffer asks for the history again, from a keeper that has heard every store since the buffer started | Kept. It then knows of all that its earlier lives passed on, and any keeper can rely on it |

A deleted run has no records to tell. There a buffer goes by its own count of takings, and only for runs that began after it did.

**Listings** have a weaker test, since they owe only frames that two stores have had. Under the full rule, one dead store and one restarted buffer would have stopped the live run's listings for hours.
A listing fails only if a site's records are out of reach, and this keeper has not heard the buffer, informed by both sites, since that began.

**What it costs.** While a standby is silent, its streams' gaps stay `unknown`, and a frame that was never sent gets 503. Frames that exist, and their results, wait for nobody. A destroyed frame gets 503 in place of 404 while any store is silent.

**Tests that changed.** The script for bug 822 called any loss record beside a silent store a failure. Its buffer ran throughout, which is now proof, and is what bug 866 asked for. `TestBesideASilentStoreOnlyWitnessesCanDenyAFrame` has both cases.
The simulation's judge had an excuse for bug 822, which is gone.

**Bug 1366** is the price, measured from outside. A frame of a deleted run, or beyond a run's end, gets 503 while a standby is dead. So does a deleted frame beside one dead store, if a buffer has restarted since that run. Either may have been sent late, so that stays.
A stream that the run never had needs no store's denial.

**Not covered.** A buffer stays a witness when a new map gives it back a stream, although it has not asked for that stream's history.

**Tests that are expected to fail.** `TestOneDeadBufferHoldsNothingUp` in lab/e2e shows bug 1366,
and that a gap holds up its run while its standby is dead (bug 1364).
