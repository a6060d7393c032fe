# What keepers and the ledger cost

**The problem.** In steady.yaml, 6 keepers took 1.13 cores and 9 members 0.60, for 12 frames a second. Together they were put on a processor 41,000 times a second. By `perf`, a keeper spent 20% in Go's scheduler, 19% in its `sysmon` thread and 33% in HTTP/2. Our own logic was under 15%. So the cost is the number of times that a process wakes, and not what it then does.

| Change | Why |
|---|---|
| Chores sleep until a multiple of their period (`clock.Tick`) | Some twenty loops each woke the process on its own. We did not make them events, since most notice the passing of time, and a loop that only looks cannot miss one |
| A pause is taken only if the next event comes too soon (`clock.Pace`) | Each step, write and answer was followed by a timer |
| A followed listing is flushed when it has news | It woke 50 times a second |
| A machine holds a keeper's question until it has a new frame, or until the keeper's next tick (`inventory.Bell`) | Each frame changes an inventory about eight times, and only the first is waited for. The 20 ms for which all news gathered are gone |
| A backup is made when somebody waits for it, and otherwise twice a second | Every keeper backed up every commit, read or not |
| Two writes may be on their way, and the rest gather | A timer allowed ten a second. Batches now grow with the round trip |
| A follower acknowledges its entries once, and gRPC has fixed windows | Raft answered each notice of a commit, and gRPC followed messages with pings |
| Brief tasks are claimed ahead (`dispatch/ahead.go`), and a freed slot is filled in the answer to its news | A slot stood empty for the claim's 100 ms, and for two polls that were up to 250 ms apart. `TestBriefTasksDoNotWaitForTheLedger` fails without it |
| A run lists its conflicted series, and results that came together share an inquiry | For each followed result, a keeper took the view's lock and sorted every stream. That was 22% of its time at 600 streams |
| A frame goes first to a worker with its store's host name | It then crosses no network. On one machine there is no gain to measure |
