# Bug 832: workers stayed with a keeper that reached none of its stores (open in part)

**How it showed.** An independent tester found it. The keeper of the only worker lost its route to the site's stores, beside a sound keeper. No frame got a result.

**The cause.** A worker chose its keeper only by load, and by whether it reached the ledger. It even moved to the idle, blind one.

**The fix.** A keeper also says how many of its site's stores it misses, and a worker goes by that before load. A store counts if the census has shown for 4 s that another keeper reaches it, so a store that dies moves no worker.
If a keeper reaches none, all count, since it may be apart from the other keepers too.

**The test.** In `TestWorkersLeaveAKeeperThatReachesNoStore` a frame waited 90 s, the whole fault, without the fix, and waits 11 s with it. Its first form cut the stores of both sites from each other, so that no output could have a second copy, and failed either way.

**The cost.** One more field in a keeper's answer, which is left out while it is 0. If every keeper of a site misses a different store, a frame is processed there only if a keeper that reaches it has a worker.

**An independent tester.** The case that first showed it passes on a real cluster. Its relatives were sought only in the code.

With the other site dark, and fewer workers than keepers, frames that were saved before waited until the fault ends.
New frames did not, at a site with three stores: none waited over 7 s, whether the other site was dark or not. With two stores and the other site dark, results waited for the fault's end even with a worker for each keeper.

## Taking turns

A worker that has been idle for three looks now goes to a keeper that has no worker, and misses as many stores as its own. These are the worst waits in `TestAWorkerGetsTheFramesThatOnlyAnotherKeeperReaches`, whose worker starts at 25 s.

| It moves | Tasks of 1 s | Tasks of 12 s | |
|---|---|---|---|
| Never | 83 s | 83 s | That is until the fault ends |
| At every look | 55 s | 62 s | The long tasks took 29 attempts for 15 results |
| At every look, if idle | 58 s | 72 s | Each move began the vote on the build anew, so the median rose from 30 to 52 s |
| After three idle looks | 43 s | 53 s | Kept. The median is as it was |

**What is left.** A worker that is never idle stays. `TestABusyWorkerGetsTheFramesThatOnlyAnotherKeeperReaches` is expected to fail.
