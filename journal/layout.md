# A tree that shows the system

**The problem.** `internal/` was one flat list, in which a buffer's decisions stood beside the drill that corrupts disks. The binary that a site
installed had both. Stores imported the keeper's catalog and repair, and workers its dispatcher. `results` mixed the decisions behind "exactly one result"
with etcd, goroutines and a file, so the linter could not hold it to the rule that it holds the other decisions to.

## What we chose

- Each role has its decisions beneath it. What two roles share has a package of its own: `inventory` and `work`.
- All that breaks or measures is in `lab/`, and `drill` and `bench` are in `butterfly-lab`, which runs the real `butterfly`.
- `results` keeps the decisions and the types, and `resultdb` has the I/O. The other way round would have renamed every `results.Result`. That was only reasoned about.
  The pack loader and the restore's planner stayed in `results`. They do read, through two interfaces that they are handed, and moving them would have exported the format of a pack.
- `scenario` stayed in `internal/`, because `butterfly up --scenario` reads those files. It only parses and generates text. All but the sizing [moved later](pruning.md).

We planted four forbidden imports, and the linter refused all four.

## Durations

Those that decide what users are told lay in twelve packages, and only comments related them. They are now in [timing](../internal/model/timing/timing.go), with
thirteen relations. No value changed, and every relation already held, so the check has found nothing yet. Each relation says what would go wrong. They are argued, not measured.

A node that finds one broken **warns, and starts**. We considered refusing. But a short `deadline` or `store_grace` costs late results or needless
copies, rehearsals shorten both on purpose, and a buffer that will not start costs frames. For the constants, a test fails.

## Assertions

Six are on in production: two before a buffer lets a frame go, two before a store deletes a copy, and two on results. Each states its rule in other terms than the code that decides it.
A plain panic would not do, because Go's HTTP server recovers from one and would leave the node running with its locks held.

We left out assertions on the catalog, such as that no frame is both saved and lost. Its input is what peers say, and loss records are not checked on
arrival, so one bad peer might then stop every keeper.

The simulation's planted second result now stops the keeper at the assertion, before any checker sees it. So bugs are planted with the assertions off.

## Fewer lines: a miss

We wanted the product and the test machinery each to end smaller. These are lines of Go with code on them. `scenario`, `drill`, `bench` and the helpers of tests count as machinery throughout.

| | Product | Its tests | Machinery | Its tests |
|---|---|---|---|---|
| Before the new simulation (`bde49f0`) | 31,877 | 12,787 | 16,258 | 8,358 |
| With both simulations, before the moves (`498af7e`) | 31,924 | 12,516 | 20,285 | 8,920 |
| After | 32,057 | 12,687 | 17,615 | 8,574 |
| Of the change since the first row: bug fixes and new checks, made at the same time | +172 | | +1,286 | |
| Of the change since the first row: this work | +8 | | +71 | |

So both are about as large as they were. Counted from the second row, this work took 9 lines from the product. Of the machinery's gain, 306 lines are a filesystem in memory that had counted as a test.

New packages cost the product 129 lines, the durations 61 and the assertions 34. Removing what was written twice gave back about 240.

**Our wrong guess** was that 8,000 lines written in a hurry would have many hundreds to spare. A search for repeated runs of tokens found four pairs in the product, and a search by
types for what is never used found a counter and a few methods. Reading nearly all of it found only small things: one `select` in twenty places, two `must`s, two types for one thing.
We deleted three checks that repeated others. We did not try deleting rules one at a time to see which tests notice, so there may be some that nothing needs.

## The time that tests take

`scripts/test quick` took 56 s, and eight minutes of CPU, on 32 cores that were busy with other work.
`lab/e2e` had grown from 36 tests to 90. With the race detector and three clusters at once, 56 of them took over fourteen minutes, so the whole would have passed its limit of twenty.
They used two cores. With six at once, 35 tests took 259 s. We did not time the whole of CI.
