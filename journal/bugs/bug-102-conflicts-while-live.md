# Bug 102: two contents under one name were not reconciled while a run was live

**How it showed.** An independent review found it. A buffer with a new disk took other bytes under the names of twelve saved frames. While the stream went on, or while any store that had a part of it was dead,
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

**Saved too soon.** The states in the catalog are those of names. So a frame that was only `held` at each site, with other bytes at each, was called `saved` as soon as a keeper heard both sites. An independent review found that.
A keeper now concludes that a frame is at both sites only once the auditor has found one of its stores to lack nothing that a store of the other site has under that name. If either site has several contents, both must.
A buffer's word needs no comparison, since it asks for its frames by checksum.

`TestANameAtBothSitesIsSavedOnlyOnceItsBytesAre` and `TestOnlyBytesThatWereComparedAcrossTheSitesAreAgreed` show it. The review's script now holds, and has left lab/known.
It costs a backfilled frame two to four seconds more before it reads `saved`. A name with two contents stays unsaved while a site has no room for the second beside the first.

**An independent tester** played the script that had shown this on a real cluster after the mend, and it held.
