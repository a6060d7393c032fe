# Bug 405: a reader or a job could take gigabytes from a node (open in part)

**How it showed.** Within every limit, 300 WebDAV listings or 600 requests for one large task's result took gigabytes from a keeper. Each download of a bundle of small frames held 12 MB at a store.
A job's 800 calls, all decoded at once, took a gigabyte from a buffer. An independent review found it.

**Cause.** Places counted what a request sent, and not what its answer or its decoding took. Nothing added up the places of different identities either.

**Fix.** Each node has one budget for readers (`internal/wire/budget.go`), of which no identity gets more than two thirds. A handler reserves what it will need before it begins, waits up to 5 s, and otherwise answers 429.
Frames, run control and the admin's commands have no budget, and the admin's reads and `/metrics` have their own.

- A keeper reserves for listings, results, summaries and lists of bundles (`internal/keeper/memory.go`). Any long JSON answer counts until it is read. A WebDAV listing is encoded as it is sent.
- Readers share a bundle's layout, and a catalog's snapshot, which then count once.
- Workers' messages are decoded in turn, within a budget. Their turn begins once the message has arrived, so a slow sender holds up nobody.

These relatives were found while mending it, and are mended too.

- Each slow download of a large frame held 2 MiB, which made 3 GB for one token. Downloads now reserve, and only so many background reads have a whole piece each.
- A header line of five bytes counted as five, and took a hundred.
- Any number of identities could each take all their places.
- One job had all the places of its worker, and had them at buffers and ledger members too. It could fill them with messages of 4 MiB, or with long answers that it never read, and send outputs over HTTP/2, which buffers 4 MiB of each.
- A job with a lease on a large task could have its inputs listed in hundreds of polls at once. A keeper now reserves for that, and leaves the lease for the next poll if there is no room.
- A store remembered 256 offered bundles, whatever their size.

**Tests.** In `internal/wire/memory_test.go`, `TestReadersWaitForMemoryAndThenGet429` and `TestAWorkersLongMessagesAreDecodedInTurn` fail when the budgets have no bound, and the others cover sharing, header lines and a job's places.
`TestSlowDownloadsOf50MBAreBoundedAndHoldUpNoFrame` shows it on a cluster. The keeper's own reservations were tried with the review's scripts, and have no test in CI.

**Cost.** A store sends one identity about 85 large copies at a time, and a keeper about 30 listings of results. Others wait, or get 429. People who share a token share that, so their slow downloads can keep each other waiting.

**What is left.** The reservations are estimates. A worker's own key, which can sign many jobs, has places in proportion to `max_slots` at its site's keepers and stores, and each may hold a connection and a block of an input.

**An independent tester** reran the review's four scripts, which all hold, and found [bug 853](bug-853-unread-answers-hold-up-leases.md). Two things stay open, each with a script in `lab/known/access`.

- A worker's own key grew a store by 516 MiB with 6,252 unfinished calls, of the 12,512 that it may have (`worker_key_exhausts_a_store.py`). That many honest jobs need those places, so a lower bound would refuse them.
- Beside 85 slow downloads of 50 MB, a frame of 1 MB got only 429 for 20 s with the same token, and 200 with another (`slow_readers_keep_others_waiting.py`). Before the fix that took 1,512 downloads.
  By the budget's figures, two identities can do the same to all others but the admin, and 32 slowly read listings of results to their own token at a keeper. Neither was played.

## A second mend

Pacing (bug 963) makes downloads last longer, so 85 at a time for a shared token was too few for a batch of ordinary jobs.

- **A download keeps no window of the disk's between its turns.** It held a MiB from the pool that frames use, for as long as its reader liked. It now reserves 192 KiB, and one token has over 500 at a time in place of 85.
  `TestSlowDownloadsOf50MBAreBoundedAndHoldUpNoFrame` demands that, and still demands a bound. Copies of 64 KiB to 1 MiB are verified whole and keep their window, and bundles may consist of such.
  510 unread downloads of 35 MB grew a store by 114 MiB. One quick download took 48 to 68 ms, and 48 to 112 ms at the last release (12 of each, in two alternating plays on a busy machine).
  Ending downloads below a least rate was the other option. It would have cut off the very readers that our own limit slows.
- **A spare budget** of 24 MiB, with 1 MiB for each holder, serves modest requests when the main one is used up. Two identities can no longer keep a third out (`TestTwoReadersCannotKeepAThirdOut`).
- **A worker has at most 2,048 places at a store**, whatever its `max_slots`. 9,000 unfinished calls then grew a store by 349 MiB. My first guess was 4,096, with which it still passed 512. Keeping unfinished calls in the lobby was considered. It would have stopped the one script, and not the same key with slow transfers.

**What is left.** At a keeper, a worker's places still follow its `max_slots`. Each honest job waits there on a connection of its own, and the key can sign jobs that look the same.
`TestAWorkersPlacesAtAKeeperDoNotGrowWithItsSlots` is expected to fail.

**A second reader finds it open, and no limit.** A keeper could refuse a worker's jobs beyond a fixed number, or have them wait, as a store does. That would cost idle slots, and no frame.
