# Operations: edit the file and restart

A store is added or drained by editing the cluster file and restarting nodes one at a time. There is no membership protocol, and no
drain command with a state of its own: repair is *should have minus has*, and a draining store's copies simply stop counting as *has*.
The alternative, membership kept in the ledger, would spare the restarts, but buffers and stores would then depend on the ledger. It was not built.

The price is that nodes disagree for a while, so the order of restarts matters, and that adding a store means restarting batch workers:
a worker learns stores' addresses from its own file. Old frames are not rebalanced onto a new store.

## What following the procedures found

Draining had never been run before `lab/e2e/operations_test.go`. It worked the first time, as did rebuilding a site, renewing certificates, emptying
the keepers, and saving with no keeper and no ledger. Three things did not:

- **A rebuilt site got only one side of a conflict.** Inventories name frames, not checksums, so repair fetches the copy that is served. The audit
  that compares checksums skipped settled runs, to keep a year of them cheap. With Corbel's stores wiped after the run had settled, the later
  bytes stayed at Ridgeway alone until the test gave up, three minutes on. Now a settled series is audited too, if any store reports a
  conflict in it or a buffer has taken one of its frames anew.
- **Sending to a deleted run said "no room, recorded as lost".** The buffer answered 410, which to the detector means a loss record. It is 409 now.
- **Nothing told an operator that a drain was over.** `status` does now.

One wrong guess was the test's. It first looked for a deleted run's bytes on disk with a run of 200 kB, and found them: a segment that is still being
filled keeps up to 1 MiB of garbage. The test now deletes 8 MB.

The load in these tests is light, ten frames of 20 kB a second and one reader. How long a drain or a rebuild takes at full size was not measured.
