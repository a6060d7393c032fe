# Bug 911: a result waits out a dead store's grace, though the other site has the frame (open)

An independent tester found it.

**How it shows.** Only Ridgeway had workers, and one of its stores died with frames that were not yet processed. Corbel had them all. With a `deadline` of 45 s and the default `store_grace`, 7 of 16 frames had no result after a minute, beside an idle worker.
With both defaults the wait is ten minutes, and so in time.

**Cause.** A site fetches no frame that a silent store of its own has, until that store's grace is over (`needsOf` in repair/needs.go).

**A mend was tried, and is not in the code.** The planner keeps the raw frames that only a silent store here and the other site have. After a quarter of `deadline`, it fetches as stranded those that `Wanted` names.
All 16 results then came after 17 s, and the 276 simulation cases with a long grace and a long fault of one store passed. It has not been through the whole simulation, in which it may change other cases.

**Test.** `scripts/known-bugs 911` is expected to fail.
