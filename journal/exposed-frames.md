# Exposed frames come first

**Problem.** Beside a dark site, a store is destroyed. Its held frames stayed on one machine for minutes, since repair ranked as backfill ([bug 3145](bugs/bug-3145-held-frames-stay-exposed.md)).
Repair also made no second copy on a store that was over 90% full (bug 6140), which `TestRepairMakesSecondCopiesOnStoresThatAreNearlyFull` showed.

**The rule** is in [the links](../docs/links.md#exposed-frames). Each figure is one play of `TestHeldFramesAreSoonSafeAgainOnABusySite`: the time exposed, and the fullest buffer. The first three rows are from earlier trials.

| Repair | Copies | One parity |
|---|---|---|
| As backfill | 279 s | 69 s |
| With the buffers' extra copies, without limit | 21 s; 75% | 51 s; 62% |
| Behind new frames, and no task begins | 53 s | 49 s |
| With the buffers' extra copies until a buffer is half full, and no task begins | 21 s; 70% | 43 s; 58% |
| The same, each to a store with few under way | **32 s**; 67% | 42 s; 63% |
| **The same, until a buffer would be three quarters full** | **20 s; 77%.** Another seed: 20 s; 71% | **40 s; 64%** |

No frame was refused. The worst wait for a result was 33 to 54 s, of a deadline of 15 minutes. The test cannot show less than 20 s.
The site has so little to spare that repair is mostly paid for by the buffers' room, so a limit of half left the outcome to chance.

A third seed stayed exposed to its end, with buffers 83% full. One output had a single copy, since the dark site was last heard with a pending output of that name. That was a rival's (bug 6141). A silent store's pending outputs no longer count.

**Why it goes before new frames.** Behind them, repair waits until the buffers' whole backlog has gone, and that site has next to nothing to spare. A frame that only its buffer has is exposed too, so the oldest of either kind goes first.
The limit on the buffers' room keeps that from costing a frame. They stay fuller until the site has something to spare.

**Why tasks wait only once a repair is late.** On stores with time to spare, holding them would add to the wait and gain nothing.

**Why only frames that the other site never had.** Once a dark site's grace is over, all of the year's frames want a second copy. They would use up the third of the deadline, and then stand before today's frames for weeks.
So they are a kind of their own, `Redouble`, with their own budget. The limit of 90% was meant for them, and now binds only them.

**What is left.** With one parity the test's 30 s is missed. The machines allow little less:

| In seconds of the data rate | |
|---|---|
| Moved by the stores for repair, from the timeline | about 90 |
| What their networks can move in a second, beside new frames and parities | 5 − 1.27 |
| So repair takes at least | 24 s |
| Until the store is known to be silent, and its frames to be missing | about 6 s |

So 30 s needs every machine full from the first moment to the last. They were 80% used for 25 s, and about half used for the last 15, which we did not trace.
A rebuild reads 6.2 bytes for each that it makes. Smaller groups or a second parity would shorten this, at the link's cost. The test now fails outright at a minute.
