# Bug 6831: beside full stores, a sound worker was called slow

**How it showed.** At fcaa75c8, the case "all networks" of `TestTheKeepersNameWhatLimitsTheCluster` named both sites' networks in all 46 answers, which is right. It also called ridgeway-worker-3 slow in 37 of them, and that worker is like the others.

**Cause.** A worker is judged by its tasks' times, which include reading from a store. We infer that full stores served it worse than its peers. That was not traced.

**Fix.** While the verdict names a site's stores as the limit, no sample counts against a worker. The same play now names the two networks in 46 answers and nothing else, and both cases with a slow worker still name it in 46.
`TestNoWorkerIsCalledSlowWhileStoresAreTheLimit` states the rule. The simulation's case has all its demands again.

**Cost.** A worker that really is slow, at either site, goes unnamed among the limits until the stores keep up. `slow_workers` in the status still lists it, and the dispatcher still avoids it.
