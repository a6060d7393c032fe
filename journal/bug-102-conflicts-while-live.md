# Bug 102: two contents under one name were not reconciled while a run was live

**How it showed.** A buffer with a new disk took other bytes under the names of twelve saved frames. While the stream went on, or while any store that had a part of it was dead,
each site kept one content. Emptying one store then destroyed the saved bytes, and `verify` exited 0.

**Cause.** Repair copies by name. Checksums were compared only after a series had been still for two seconds, and the first store that did not answer ended the whole comparison.
A conflict was known only from a store that had both contents, so the knowledge went with that store's disk.

**Fix.** `repair.Auditor` compares each primary copy with every other store's copy of that name, extra and draining ones too, once in each life of the two stores. It remembers what each pair has compared, so a live stream costs only its new frames,
and a silent store holds up only its own pairs. A conflict is recorded with the series as soon as it is found. A full store's place is taken by another of its site.
A site that knows that the other has the earlier bytes answers 503 until it has them too, and a site that has one content is not up to date while the other has both.

A keeper does not go through settled runs again, so a run's record now names the stores that were silent when it settled. Their copies are compared whenever they return.

**Tests.** `TestBothContentsOfANameReachBothSitesWhileTheRunIsLive`, `TestAConflictOutlastsItsCopies`, `TestASiteIsInDebtWhileOnlyADrainingStoreHasAContent`, and `repair/audit_test.go`. The last act of the verification's part `nodes` provokes it every time.

**Cost.** Every two seconds, two small messages for each pair of stores that have new frames in common. The message `digest` became `digests`, so nothing is compared between an old build and a new one.

**An attempt that failed.** At first a site that lacked the earlier bytes sent readers to the other site. It then looked whole while the saved bytes were still in one location.

**What is left.** The states in the catalog are those of names. Between a partition's end and the first content's crossing, a name counts as being at both sites although each has another content.
So a frame that was only `held` at each site is called `saved` too soon, which `scripts/known-bugs 102` shows. The mend would be to call no backfilled frame saved until its copies are compared, and we had no time to test that.
`butterfly status` [no longer](bug-106-up-to-date-too-soon.md) calls the sites up to date meanwhile.
