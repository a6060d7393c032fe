# Bug 900: a keeper that is added together with stores gives an empty catalog

**This is open.**

**How it showed.** An independent tester found it. Sites of one store each got two more, and a keeper was added with them. Until the old machines restart they refuse that keeper. Meanwhile it answered the catalog of a run with six saved frames with 200 and no frames,
and `butterfly gaps` exited 0 through it. Nothing is lost, and the keeper does not call itself ready. With only the keeper added it answers 503, and with three old stores at each site the case does not arise.

**The cause,** by reading. `coversRecords`, in keeper/catalog/current.go, takes it that each record is on a store that answers if fewer than three are silent. That is false of stores that were just added. It is a relative of bug 877.

**Why it is not mended.** No mend was built. The tester proposed that a keeper which cannot tell whether the cluster is new, and has two or more silent stores, should give no catalog.
That would also take catalogs from a new cluster that starts with two stores away, and it changes the rule by which every keeper starts, so it needs the fault tests behind it.

**What to do.** Give clients the new `connect.json` last, as docs/operations.md says, and only once the new keeper is ready.

**The test.** `scripts/known-bugs 900` is expected to fail.
