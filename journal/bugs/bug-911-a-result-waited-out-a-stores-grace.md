# Bug 911: a result waits out a dead store's grace, though the other site has the frame

An independent tester found it.

**How it shows.** Only Ridgeway had workers, and one of its stores died with frames that were not yet processed. Corbel had them all. With a `deadline` of 45 s and the default `store_grace`, 7 of 16 frames had no result after a minute, beside an idle worker.
With both defaults the wait is ten minutes, and so in time.

**Cause.** A site fetches no frame that a silent store of its own has, until that store's grace is over (`needsOf` in repair/needs.go).

**Fix.** The planner keeps the raw frames that only a silent store here and the other site have. After an eighth to a quarter of `deadline`, it fetches as stranded those that workers wait for.
Fetching them at once was rejected, since a store that only restarts would cost the link its whole backlog. If the store returns, the site keeps both copies of those few frames.

**Test.** `TestAFrameThatWorkersWaitForDoesNotWaitOutASilentStoresGrace` in keeper/repair.

**Later passes** at first still waited for the grace. Their frames are now fetched after ten to twenty seconds, at the link's lowest rank, so a store that only restarts costs what the link has to spare. `TestALaterPassDoesNotWaitOutASilentStoresGrace` shows it.
