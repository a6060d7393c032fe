# Bug 4125: a new cluster gives no results while a site's only store is down (open)

This has ended, and its scripts are gone: [an operator now founds a cluster](../an-operator-founds.md).

**Who found it.** [Bug 509](bug-509-one-machine-down-at-a-first-start.md) admitted it, before the founding was redesigned. It still repeats on real processes.

**How it shows.** Frames are saved, and none has a result after 60 s. `status` says that a store at each site must answer. With two stores a site and one down, all have results. docs/ledger.md says that a first start goes on without any one machine.

**Cause.** `Founding.IsNew` refuses on purpose: that store may have all that the others have lost, and added machines must not pass for a new cluster ([bug 877](bug-877-added-machines-pass-for-a-new-cluster.md)). No mend was tried.

**Test.** `lab/known/operators/new_cluster_lacks_a_sites_only_store.py` is expected to fail.
